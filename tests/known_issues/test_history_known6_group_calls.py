"""A group call on a slow uplink.

Expected: frames on time when one shared packet per pair of frames fits an uplink of 128 kbit/s.
"""

import time
from dataclasses import replace

import pytest
from history_support import measure_delivery, start_application

from lab import LTE, Direction, Nat

pytestmark = pytest.mark.xfail(reason="known-6")

NAMES = ("alice", "bob", "carol", "dave", "erin", "frank", "grace")
MIN_DELIVERED_RATIO = 0.9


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
