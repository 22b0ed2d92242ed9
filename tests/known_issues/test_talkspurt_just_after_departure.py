"""A talkspurt that starts just after a departure waits behind the new key for every listener."""

import statistics
import time
from dataclasses import replace

import pytest
from groups_support import open_group, start_applications

from lab import LTE, wait_until

pytestmark = pytest.mark.xfail(reason="fix19-5", raises=AssertionError, strict=False)


def test_talkspurt_is_complete(lab, fleet):
    network = lab.add_lte(profile=replace(LTE, rate_mbit_s=0.33))
    phones = [fleet.add_phone(f"p{index}", start=False, wifi=lab.add_wifi()) for index in range(16)]
    speaker, *listeners = start_applications(
        [fleet.add_phone("speaker", start=False, lte=network), *phones]
    )
    calls = open_group(speaker, listeners)

    def measure_median_gap_ms():
        start_time = time.monotonic()
        speaker.run_request("start_talking", calls[speaker.name], frame_size=40)
        time.sleep(1.8)
        speaker.run_request("stop_talking", calls[speaker.name])
        return statistics.median(
            each.get_gap_ms(speaker, start_time, start_time + 1.5) for each in listeners
        )

    time.sleep(8)
    measure_median_gap_ms()
    median_gaps_ms = []
    for _ in range(2):
        time.sleep(2)
        member = listeners.pop()
        member.run_request("close", calls[member.name])
        wait_until(
            lambda: speaker.get_member_states(calls[speaker.name])[member.name] == "left",  # noqa: B023
            f"the departure of {member.name}",
        )
        median_gaps_ms.append(measure_median_gap_ms())
    assert sum(median_gaps_ms) <= 120, median_gaps_ms
