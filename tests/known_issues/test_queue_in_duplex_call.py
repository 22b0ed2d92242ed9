"""With the pool 25 ms away, a queue in a duplex call costs the idle direction frames.

Feedback comes too late for the direct path's lease, so frames move to relays that are too slow.
"""

import time
from dataclasses import replace

import pytest
from calls_support import add_agent, connect_call

from lab import LTE, Direction, Fleet, LinkProfile

pytestmark = pytest.mark.xfail(reason="fix8-3", raises=AssertionError)


def test_idle_direction_stays_audible(lab):
    fleet = Fleet(lab)
    for server in fleet.servers:
        server.wired.set_profile(LinkProfile(delay_ms=25))
    fleet.start_servers()
    profile = replace(LTE, delay_ms=20)
    alice, bob = (
        add_agent(fleet, name, lte=lab.add_lte(profile=profile)) for name in ("alice", "bob")
    )
    _, bob_call = connect_call(alice, bob, talk={})
    bob.run_command("start_talking", call=bob_call)
    time.sleep(4)
    start_time = time.monotonic()
    bob.phone.lte.set_profile(replace(profile, delay_ms=180), Direction.UPLINK)
    time.sleep(10)
    assert len(bob.get_events("received", start_time)) >= 400
