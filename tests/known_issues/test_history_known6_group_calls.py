"""Fixed frames for six listeners miss their deadline on an uplink of 128 kbit/s.

Expected: 99% of the frames are on time, as `ChannelTest` requires with a link delay of 15 ms.
Here the delay is 20 ms, and every frame is on time if the uplink has 10 Mbit/s.
"""

import json
import time
from dataclasses import replace
from pathlib import Path

import pytest
from history_support import measure_delivery, start_application

from lab import LTE, Direction, Nat

pytestmark = pytest.mark.xfail(reason="known-6")

SCENARIO_PATH = Path(__file__).with_name("group_call_on_slow_uplink.toml")
MIN_ON_TIME_RATIO = 0.99
NAMES = ("alice", "bob", "carol", "dave", "erin", "frank", "grace")
MIN_DELIVERED_RATIO = 0.9


def test_simulated_frames_fit_an_uplink_of_128_kbit_s(run_program):
    result = run_program("roamlink-sim", "run", SCENARIO_PATH, "--runs=8", "--threads=2", "--json")
    summary = json.loads(result.stdout.splitlines()[-1])
    assert summary["on_time_ratio_steady"] >= MIN_ON_TIME_RATIO


def measure_lowest_ratio(lab, fleet, uplink_mbit_s):
    alice, *members = (
        start_application(fleet, name, lte=lab.add_lte(Nat.SYMMETRIC)) for name in NAMES
    )
    for member in (alice, *members):
        uplink = replace(LTE, rate_mbit_s=uplink_mbit_s, jitter_ms=4)
        member.phone.lte.set_profile(uplink, Direction.UPLINK)
        member.phone.lte.set_profile(replace(LTE, jitter_ms=4), Direction.DOWNLINK)
    alice.open_group_call(members)
    alice.start_talking()
    start_time = time.monotonic() + 2
    time.sleep(17)
    ratios = [measure_delivery(alice, member, start_time).delivered_ratio for member in members]
    print([round(ratio, 2) for ratio in ratios])
    return min(ratios)


def test_fixed_frames_fit_an_uplink_of_128_kbit_s(lab, fleet):
    assert measure_lowest_ratio(lab, fleet, 0.128) >= MIN_DELIVERED_RATIO
