"""A call stays silent on an idle link if a queue of the previous link was wrongly subtracted.

Bob's LTE uplink has 100 ms of queue. A step of every server's clock hides its direction, so bob
subtracts it from alice's packets. Bob then moves to Wi-Fi, where frames take 60 ms.
"""

import time
from dataclasses import replace

import pytest
from calls_support import add_agent, connect_call

from lab import LTE, Direction

pytestmark = pytest.mark.xfail(reason="fix19-6", raises=AssertionError, strict=False)

PROFILE = replace(LTE, delay_ms=30)


def start_call_behind_queue(lab, fleet):
    """Return the listener."""
    alice, bob = (
        add_agent(fleet, name, lte=lab.add_lte(profile=PROFILE)) for name in ("alice", "bob")
    )
    time.sleep(2)
    bob.phone.lte.set_profile(replace(LTE, delay_ms=PROFILE.delay_ms + 100), Direction.UPLINK)
    for server in fleet.servers:
        server.process.kill()
        server.clock_offset_s += 20
        server.start()
        time.sleep(2)
    connect_call(alice, bob, talk={})
    time.sleep(2)
    return bob


def test_call_is_audible_on_the_next_link(lab, fleet):
    bob = start_call_behind_queue(lab, fleet)
    bob.phone.add_link("wlan0", lab.add_wifi(profile=PROFILE))
    move_time = bob.phone.lte.set_down()
    time.sleep(4)
    assert len(bob.get_events("received", move_time)) >= 100
