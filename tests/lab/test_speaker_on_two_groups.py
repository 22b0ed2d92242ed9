"""A speaker on two groups with common listeners sends one packet for each group."""

import time

from lab import Nat
from tests.known_issues.groups_support import add_application, open_group

MAX_BITS_PER_S_PER_GROUP = 130_000
MEASUREMENT_S = 5


def run_calls(lab, fleet, group_count):
    speaker, *listeners = (
        add_application(fleet, f"phone{index}", lte=lab.add_lte(Nat.SYMMETRIC))
        for index in range(7)
    )
    calls = [open_group(speaker, listeners)[speaker.name] for _ in range(group_count)]
    for call in calls:
        speaker.run_request("start_talking", call)
    time.sleep(3)

    start_bytes = speaker.phone.lte.get_counters().sent_bytes
    time.sleep(MEASUREMENT_S)
    bits_per_s = 8 * (speaker.phone.lte.get_counters().sent_bytes - start_bytes) / MEASUREMENT_S
    assert bits_per_s <= group_count * MAX_BITS_PER_S_PER_GROUP


def test_speaker_on_two_groups_sends_one_copy_for_each(lab, fleet):
    run_calls(lab, fleet, group_count=2)
