"""One listener with a slow downlink lowers a group call's target bitrate to the minimum for all.

Expected: the target follows the slowest listener only down to halfway between `min_bitrate`
and what the best listener could take: 20,000 bit/s for a range of 8,000 to 32,000.
"""

import dataclasses
import statistics
import time

import pytest
from groups_support import add_application, open_group

from lab import LTE, Direction

pytestmark = pytest.mark.xfail(reason="calls-7")

MIN_BITRATE = 8000
MAX_BITRATE = 32000


def run_call(lab, fleet, downlink_mbit_s):
    speaker, *listeners = (
        add_application(fleet, f"phone{index}", lte=lab.add_lte()) for index in range(4)
    )
    calls = open_group(speaker, listeners, min_bitrate=MIN_BITRATE, max_bitrate=MAX_BITRATE)
    speaker.run_request("start_talking", calls[speaker.name])
    time.sleep(6)
    profile = dataclasses.replace(LTE, rate_mbit_s=downlink_mbit_s, queue_ms=1000)
    listeners[0].phone.lte.set_profile(profile, Direction.DOWNLINK)
    time.sleep(2)

    bitrates = []
    for _ in range(30):
        bitrates.append(speaker.run_request("get_target_bitrate", calls[speaker.name]))
        time.sleep(0.5)
    lower_quartile = statistics.quantiles(bitrates)[0]
    assert lower_quartile >= 0.95 * (MIN_BITRATE + MAX_BITRATE) / 2, f"{bitrates=}"


def test_target_bitrate_stays_above_halfway_with_one_slow_listener(lab, fleet):
    run_call(lab, fleet, downlink_mbit_s=0.02)
