"""Silent calls have no coverage for 29 s, while the operator removes and stops most servers.

Expected (P5): each call continues, because three servers of the phones' map still run.
"""

import time

import pytest
from operator_support import Operator

from lab import Fleet, Nat

SERVER_COUNT = 12
REMOVED_COUNT = 9
CALL_COUNT = 8
OUTAGE_S = 29
HOLD_S = 39


@pytest.mark.xfail(reason="core11-5")
def test_held_calls_continue_after_the_removal_of_their_home_servers(lab):
    fleet = Fleet(lab, SERVER_COUNT)
    for server in fleet.servers:
        server.start("--relay-threads=1")
    operator = Operator(lab, fleet.directory)
    operator.wait_for_pool()
    phones = [
        fleet.add_phone(f"p{index}", lte=lab.add_lte(Nat.SYMMETRIC))
        for index in range(2 * CALL_COUNT)
    ]
    pairs = zip(phones[::2], phones[1::2], strict=True)
    calls = [caller.start_call(callee, is_talking=False) for caller, callee in pairs]
    time.sleep(2)

    links = [phone.lte for phone in phones]
    start_time = lab.fail_links(*links)
    removed_servers = fleet.servers[:REMOVED_COUNT]
    operator.check_command("pool", "remove", *(server.name for server in removed_servers))
    for server in removed_servers:
        server.process.terminate()
    time.sleep(start_time + OUTAGE_S - time.monotonic())
    lab.restore_links(*links)
    time.sleep(HOLD_S + 1 - OUTAGE_S)
    assert [e["reason"] for call in calls for e in call.process.get_events("call_closed")] == []
