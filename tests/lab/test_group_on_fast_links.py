"""Listeners on other networks share one packet although all access links are fast."""

import time

from lab import Link

FRAMES_PER_S = 50
LISTENER_COUNT = 6
PAIRWISE_PACKET_SIZE = 140


def measure_bytes_per_frame(fleet, link_name, add_network):
    speaker, *listeners = (
        fleet.add_phone(f"phone{index}", **{link_name: add_network()})
        for index in range(LISTENER_COUNT + 1)
    )
    for stream in speaker.start_group_call(listeners, speakers=[speaker]):
        stream.wait_for_audio()
    time.sleep(8)
    link: Link = getattr(speaker, link_name)
    start_time, start_bytes = time.monotonic(), link.get_counters().sent_bytes
    time.sleep(4)
    sent_bytes = link.get_counters().sent_bytes - start_bytes
    return sent_bytes / (time.monotonic() - start_time) / FRAMES_PER_S


def test_listeners_on_other_access_points_share_one_packet(lab, fleet):
    assert measure_bytes_per_frame(fleet, "wifi", lab.add_wifi) < 2 * PAIRWISE_PACKET_SIZE
