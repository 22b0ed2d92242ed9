"""The removal of a member during a talkspurt silences all listeners on an uplink of 500 kbit/s."""

import dataclasses
import statistics
import time

import pytest
from groups_support import open_group, start_applications

from lab import LTE, Direction, Nat

pytestmark = pytest.mark.xfail(reason="groups9-8")

PHONE_COUNT = 16
MAX_GAP_MS = 300


def test_listeners_keep_hearing_when_a_member_is_removed(lab, fleet):
    towers = [lab.add_lte(Nat.SYMMETRIC) for _ in range(4)]
    phones = [
        fleet.add_phone(f"phone{index:02}", lte=towers[index % len(towers)], start=False)
        for index in range(PHONE_COUNT)
    ]
    phones[0].lte.set_profile(dataclasses.replace(LTE, rate_mbit_s=0.5), Direction.UPLINK)
    speaker, removed, *listeners = start_applications(phones)
    call = open_group(speaker, [removed, *listeners])[speaker.name]
    time.sleep(2)
    speaker.run_request("start_talking", call)
    time.sleep(8)

    start_time = time.monotonic()
    speaker.run_request("remove_member", call, peer=removed.name)
    time.sleep(4.5)
    gaps_ms = [each.get_gap_ms(speaker, start_time, start_time + 4) for each in listeners]
    assert statistics.median(gaps_ms) <= MAX_GAP_MS
