"""A speaker that talks on two group calls with common listeners sends one copy per listener.

Expected: with two or more remote listeners, the speaker sends one packet, which the pool
copies. Two groups then take twice the uplink of one: about 150 kbit/s for six listeners.
"""

import time

import pytest
from groups_support import add_application, open_group

from lab import Nat

pytestmark = pytest.mark.xfail(reason="groups-20")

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
