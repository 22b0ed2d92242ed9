"""A group's listeners lose frames on clean links when a relay first copies to another relay.

Expected (C2, G2): on links with room, a frame is lost only if the network loses it.
"""

import dataclasses
import time

import pytest
from groups_support import open_group, start_applications

from lab import WIRED, Fleet, Nat

SERVER_COUNT = 7
LISTENER_COUNT = 5
TALK_DURATION_S = 14


def count_lost_frames(listener, speaker, start_time):
    """Return how many sequence numbers are missing between the first and the last frame."""
    sequences = [frame.sequence for frame in listener.get_frames(speaker, start_time)]
    return sequences[-1] - sequences[0] + 1 - len(sequences)


@pytest.mark.parametrize("server_delay_ms", [1, 52])
def test_group_loses_no_frame_between_servers(lab, server_delay_ms):
    fleet = Fleet(lab, SERVER_COUNT)
    fleet.start_servers()
    for server in fleet.servers:
        server.wired.set_profile(dataclasses.replace(WIRED, delay_ms=server_delay_ms))
    speaker, *listeners = start_applications(
        [
            fleet.add_phone(f"p{index}", start=False, wifi=lab.add_wifi(Nat.SYMMETRIC))
            for index in range(1 + LISTENER_COUNT)
        ]
    )
    calls = open_group(speaker, listeners, deadline_s=0.5)
    time.sleep(3)
    start_time = time.monotonic()
    speaker.run_request("start_talking", calls[speaker.name])
    time.sleep(TALK_DURATION_S)
    lost_counts = [count_lost_frames(listener, speaker, start_time) for listener in listeners]
    print(f"lost frames by listener: {lost_counts}")
    assert lost_counts == [0] * LISTENER_COUNT
