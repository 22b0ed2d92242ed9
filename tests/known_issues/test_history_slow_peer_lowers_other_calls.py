"""One slow peer lowers the bitrate of a device's other calls.

alice has an idle 20 Mbit/s uplink, and elastic calls of 8 to 32 kbit/s with bob and carol.
Only carol's downlink is slow.

Expected: the call with bob stays at 32 kbit/s (docs/rate-control.md, Budgets).
"""

import statistics
import time
from dataclasses import replace

import pytest
from history_support import ELASTIC, start_application

from lab import LTE, Direction

pytestmark = pytest.mark.xfail(reason="calls-7")

MIN_MEAN_BITRATE = 28000
CASES = pytest.mark.parametrize(
    ("delay_ms", "deadline_s", "pause_s"),
    [(25, 0.11, 3), (300, 0.5, 0)],
    ids=["talkspurts", "satellite"],
)


def measure_mean_bitrate(lab, fleet, delay_ms, deadline_s, pause_s, slow_rate_mbit_s):
    alice = start_application(fleet, "alice", wifi=lab.add_wifi())
    bob = start_application(fleet, "bob", lte=lab.add_lte(profile=replace(LTE, delay_ms=delay_ms)))
    carol = start_application(fleet, "carol", lte=lab.add_lte())
    alice.open_call(bob, deadline_s=deadline_s, **ELASTIC)
    alice.open_call(carol, "slow", **ELASTIC)
    alice.start_talking()
    alice.start_talking("slow")
    time.sleep(6)

    slow_profile = replace(LTE, rate_mbit_s=slow_rate_mbit_s)
    start_time = carol.phone.lte.set_profile(slow_profile, Direction.DOWNLINK)
    while time.monotonic() < start_time + 14:
        if pause_s:
            alice.stop_talking()
            time.sleep(pause_s)
            alice.start_talking()
        time.sleep(2)
    bitrates = [frame["bitrate"] for frame in alice.get_events("sent", start_time, label="call")]
    print(mean_bitrate := round(statistics.mean(bitrates)))
    return mean_bitrate


@CASES
def test_slow_peer_does_not_lower_another_call(lab, fleet, delay_ms, deadline_s, pause_s):
    assert measure_mean_bitrate(lab, fleet, delay_ms, deadline_s, pause_s, 0.04) >= MIN_MEAN_BITRATE
