"""`roamlink call` fits its speech to the link."""

import subprocess
import time

from lab import LTE, Direction, LinkProfile, wait_until

THIN_UPLINK = LinkProfile(delay_ms=LTE.delay_ms, rate_mbit_s=0.048)
"""Frames of 32 kbit/s need over 60 kbit/s with their headers."""
MAX_BITS_PER_S = 32_000


def count_frames(listener, speaker):
    """Return how many of the speaker's frames were on time, and how many are accounted for."""
    stats = listener.get_peer_status(speaker)["calls"][0]
    return stats["delivered_frames"], stats["delivered_frames"] + stats["missed_frames"]


def test_speech_is_on_time_on_48_kbit_s_and_returns_to_the_full_bitrate(lab, fleet, tmp_path):
    speech_path = tmp_path / "speech.wav"
    text = "The gate on the north road is locked. Please send the key."
    subprocess.run(["espeak-ng", "-w", speech_path, text], check=True)
    alice = fleet.add_phone("alice", lte=lab.add_lte())
    bob = fleet.add_phone("bob", wired=lab.internet)
    call = alice.start_command("call", "bob", "--input", speech_path, "--loop")
    call.wait_for_event("call_connected")

    def get_bitrate():
        events = call.get_events("target_bitrate")
        return events[-1]["bits_per_s"] if events else MAX_BITS_PER_S

    alice.lte.set_profile(THIN_UPLINK, Direction.UPLINK)
    wait_until(lambda: get_bitrate() < MAX_BITS_PER_S, "a lower bitrate")
    time.sleep(3)  # The queue from before the reduction drains.
    start_on_time_count, start_count = count_frames(bob, alice)
    time.sleep(15)
    on_time_count, count = count_frames(bob, alice)
    on_time_ratio = (on_time_count - start_on_time_count) / max(count - start_count, 15 * 50)

    recovery_time = alice.lte.set_profile(LTE, Direction.UPLINK)
    wait_until(lambda: get_bitrate() == MAX_BITS_PER_S, "the full bitrate")
    print(
        f"{on_time_ratio:.3f} on time; full bitrate after {time.monotonic() - recovery_time:.1f} s"
    )
    assert on_time_ratio >= 0.95
