"""If the owner of a large group has a thin link, one listener can drop all frames as late."""

import dataclasses
import time

import pytest
from groups_support import open_group, start_applications

from lab import LTE

ISSUE_MARK = pytest.mark.xfail(reason="fix19-6", raises=AssertionError, strict=False)


@pytest.mark.parametrize("rate_mbit_s", [*[pytest.param(0.5, marks=ISSUE_MARK)] * 6, 10, 10])
def test_every_listener_hears_the_owner(lab, fleet, rate_mbit_s):
    network = lab.add_lte(profile=dataclasses.replace(LTE, rate_mbit_s=rate_mbit_s))
    phones = [fleet.add_phone(f"p{index}", start=False, lte=lab.add_lte()) for index in range(20)]
    owner, *listeners = start_applications(
        [fleet.add_phone("speaker", start=False, lte=network), *phones]
    )
    calls = open_group(owner, listeners)
    time.sleep(8)
    for _ in range(2):
        time.sleep(4)
        start_time = time.monotonic()
        owner.run_request("start_talking", calls[owner.name], frame_size=40)
        time.sleep(3.3)
        owner.run_request("stop_talking", calls[owner.name])
    late_copy_counts = {
        each.name: each.run_request("get_stats", calls[each.name])["late_copy_count"]
        for each in listeners
        if each.get_delivery_ratio(owner, start_time, start_time + 3) < 0.1
    }
    assert late_copy_counts == {}
