"""All pairs of a new group's members connect at once, over a link with room for their call."""

import time

import pytest
from groups_support import start_applications

from lab import LinkProfile, Nat

pytestmark = pytest.mark.xfail(reason="core6-3")


def test_new_group_has_no_gap_above_300_ms(lab, fleet):
    tower = lab.add_lte(Nat.SYMMETRIC)
    phones = [fleet.add_phone(f"phone{index}", start=False, lte=tower) for index in range(12)]
    owner, *members = start_applications(phones)
    time.sleep(2)
    tower.set_backhaul_profile(LinkProfile(rate_mbit_s=2))
    end_time = time.monotonic() + 9.7
    names = [member.name for member in members]
    call = owner.run_request("open_group_call", members=names, min_bitrate=8000, max_bitrate=32000)
    owner.run_request("start_talking", call)
    time.sleep(10)
    for member in members:
        event = owner.wait_for_event("GroupMember", peer=member.name, state="connected")
        assert member.get_gap_ms(owner, event["time"], end_time) <= 300
