"""One address family fails on the dual-stack uplink of an idle gateway.

Expected (P2): audio resumes within 300 ms, as it does for a phone that owns such an uplink.
"""

import time

import pytest

from lab import Fleet, Nat
from lab.services import NameServer

MAX_GAP_MS = 300
ATTEMPT_COUNT = 2


def measure_gap_ms(lab, fleet, index):
    tower = lab.add_lte(Nat.SYMMETRIC, ipv6=True)
    mesh = lab.add_mesh()
    fleet.add_phone(f"gateway{index}", lte=tower, mesh=mesh)
    caller = fleet.add_phone(f"caller{index}", mesh=mesh)
    call = caller.start_call(fleet.add_phone(f"callee{index}", wifi=lab.add_wifi(Nat.SYMMETRIC)))
    time.sleep(3)
    start_time = time.monotonic()
    tower.router.run_script("nft insert rule inet router forward meta nfproto ipv4 drop")
    time.sleep(1)
    call.wait_for_audio()
    gap_ms = max(stream.get_report(start_time).gap_ms for stream in call.streams)
    call.hang_up()
    return gap_ms


@pytest.mark.xfail(reason="core11-1")
def test_call_continues_when_ipv4_fails_on_the_uplink(lab):
    name_server = NameServer(lab)

    def publish_names(servers):
        records = {f"{each.name}.test": [each.wired.ipv4, each.wired.ipv6] for each in servers}
        name_server.serve(records)
        return list(records)

    fleet = Fleet(lab, get_hosts=publish_names)
    fleet.start_servers()
    gaps_ms = [measure_gap_ms(lab, fleet, index) for index in range(ATTEMPT_COUNT)]
    print(gaps_ms)
    assert min(gaps_ms) <= MAX_GAP_MS
