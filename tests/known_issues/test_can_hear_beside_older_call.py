"""`can_hear` stays true without any frame, if the two devices also have an older, silent call.

Expected (G4, G9): the speaker learns that the listener receives none of its frames.
"""

import dataclasses
import time

import pytest
from groups_support import open_group, start_applications

from lab import LTE, Nat

FRAME_SIZE = 640
MTU = 576
TALK_DURATION_S = 8


@pytest.mark.parametrize("has_older_call", [False, True])
def test_listener_without_any_frame_cannot_hear(lab, fleet, has_older_call):
    speaker, listener, other_listener = start_applications(
        [
            fleet.add_phone(f"p{index}", start=False, lte=lab.add_lte(Nat.SYMMETRIC))
            for index in range(3)
        ]
    )
    if has_older_call:
        speaker.run_request("open_call", peer=listener.name)
        listener.wait_for_event("IncomingCall")
    call = open_group(speaker, [listener, other_listener])[speaker.name]
    time.sleep(2)
    listener.phone.lte.set_profile(dataclasses.replace(LTE, mtu=MTU))
    speaker.run_request("start_talking", call, frame_size=FRAME_SIZE)
    time.sleep(TALK_DURATION_S)

    if listener.get_frames(speaker):
        raise RuntimeError(f"frames of {FRAME_SIZE} bytes passed an MTU of {MTU}")
    members = speaker.run_request("list_members", call)
    assert [member["can_hear"] for member in members] == [False, True]
