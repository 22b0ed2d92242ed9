"""The first talkspurt after a member's departure waits behind the new key for every listener."""

import dataclasses
import statistics
import time

import pytest
from groups_support import open_group, start_applications

from lab import LTE


@pytest.mark.parametrize(
    "has_departure",
    [pytest.param(True, marks=pytest.mark.xfail(reason="fix19-5", raises=AssertionError)), False],
)
def test_talkspurt_is_complete(lab, fleet, has_departure):
    network = lab.add_lte(profile=dataclasses.replace(LTE, rate_mbit_s=0.33))
    phones = [fleet.add_phone(f"p{index}", start=False, wifi=lab.add_wifi()) for index in range(16)]
    speaker, *listeners = start_applications(
        [fleet.add_phone("speaker", start=False, lte=network), *phones]
    )
    calls = open_group(speaker, listeners)

    def measure_talkspurt_gaps_ms():
        start_time = time.monotonic()
        speaker.run_request("start_talking", calls[speaker.name], frame_size=40)
        time.sleep(3.3)
        speaker.run_request("stop_talking", calls[speaker.name])
        return [each.get_gap_ms(speaker, start_time, start_time + 3) for each in listeners]

    time.sleep(8)
    measure_talkspurt_gaps_ms()
    median_gaps_ms = []
    for _ in range(4):
        if has_departure:
            member = listeners.pop()
            member.run_request("close", calls[member.name])
        time.sleep(4)
        median_gaps_ms.append(statistics.median(measure_talkspurt_gaps_ms()))
    assert sum(median_gaps_ms) <= 120
