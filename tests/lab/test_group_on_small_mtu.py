"""Listeners get every frame although the speaker's link drops packets above 576 bytes."""

import time
from dataclasses import replace

from lab import LTE
from tests.known_issues.groups_support import open_group, start_applications

LISTENER_COUNT = 20
TALK_DURATION_S = 15


def talk_to_group(lab, fleet, mtu):
    tower = lab.add_lte()
    phones = [fleet.add_phone("alice", start=False, lte=lab.add_lte(profile=replace(LTE, mtu=mtu)))]
    phones += [
        fleet.add_phone(f"m{index}", start=False, lte=tower) for index in range(LISTENER_COUNT)
    ]
    speaker, *listeners = start_applications(phones)
    calls = open_group(speaker, listeners)
    time.sleep(3)
    speaker.run_request("start_talking", calls["alice"])
    start_time = time.monotonic() + 0.1
    time.sleep(TALK_DURATION_S + 0.6)
    end_time = start_time + TALK_DURATION_S
    ratios = sorted(each.get_delivery_ratio(speaker, start_time, end_time) for each in listeners)
    print(ratios, sorted(each.get_gap_ms(speaker, start_time, end_time) for each in listeners))
    assert ratios[0] >= 0.985


def test_group_on_a_small_mtu(lab, fleet):
    talk_to_group(lab, fleet, mtu=576)
