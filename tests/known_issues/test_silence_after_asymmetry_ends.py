"""A path of 65 ms in each direction must carry a call, also if it was asymmetric earlier.

The listener keeps the offset of the earlier round trips, which makes every frame look late, and
the speaker gets no `DeadlineUnreachable`. The control's route is symmetric from its start.
"""

import time
from dataclasses import replace

import pytest
from calls_support import Agent, add_agent, connect_call, summarize_stream

from lab import WIFI
from lab.sandbox import Direction

DELAY_MS = 60


@pytest.mark.parametrize(
    "initial_downlink_delay_ms",
    [pytest.param(5, marks=pytest.mark.xfail(reason="fix30-4")), DELAY_MS],
)
def test_timely_frames_are_delivered_or_reported(lab, fleet, initial_downlink_delay_ms):
    phone = fleet.add_phone("alice", wifi=lab.add_wifi(), start=False)
    phone.wifi.set_profile(replace(WIFI, delay_ms=DELAY_MS), Direction.UPLINK)
    phone.wifi.set_profile(replace(WIFI, delay_ms=initial_downlink_delay_ms), Direction.DOWNLINK)
    alice, bob = Agent(phone), add_agent(fleet, "bob", wifi=lab.add_wifi())
    alice_call, bob_call = connect_call(alice, bob)
    alice.run_command("start_talking", call=alice_call)
    bob.run_command("start_talking", call=bob_call)
    time.sleep(1)

    phone.wifi.set_profile(replace(WIFI, delay_ms=DELAY_MS), Direction.DOWNLINK)
    start_time = time.monotonic()
    time.sleep(11)
    summary = summarize_stream(bob, bob_call, alice, alice_call, start_time + 5, start_time + 10)
    is_delivered = summary["delivered_count"] > 0.9 * summary["sent_count"]
    assert is_delivered or bob.get_events("DeadlineUnreachable"), summary
