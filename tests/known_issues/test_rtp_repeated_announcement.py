"""`--rtp-bridge` plays each repetition of a stream whose packets are identical every time."""

import socket
import struct
import subprocess
import time

import pytest

from tests.support.audio_signals import measure_tone_duration_s, write_tone

FREQUENCY_HZ = 400
TONE_DURATION_S = 0.6


def encode_announcement(tmp_path):
    """Return the RTP packets of a tone, with a fixed SSRC, first sequence number and timestamp."""
    tone = write_tone(tmp_path / "tone.wav", FREQUENCY_HZ, TONE_DURATION_S)
    with socket.socket(type=socket.SOCK_DGRAM) as capture:
        capture.bind(("127.0.0.1", 0))
        capture.settimeout(5)
        url = f"rtp://127.0.0.1:{capture.getsockname()[1]}"
        options = ["-c:a", "libopus", "-f", "rtp", "-rtpflags", "skip_rtcp", url]
        subprocess.run(["ffmpeg", "-i", tone, *options], check=True, capture_output=True)
        return [
            struct.pack(">BBHII", 0x80, 111, index, 960 * index, 7) + capture.recv(2000)[12:]
            for index in range(round(TONE_DURATION_S * 50))
        ]


@pytest.mark.parametrize("first_interval_s", [11, 3])
def test_each_repetition_is_played(alice, bob, loopback_pool, tmp_path, first_interval_s):
    packets = encode_announcement(tmp_path)
    console = loopback_pool.create_bridge()
    option = console.option.replace("--udp-bridge", "--rtp-bridge")
    up = bob.start_up(option, "--rtp-streams=1", "--allow-caller=alice")
    call = alice.start_call("bob", "--deadline=500", f"--output={tmp_path}/heard.wav")
    up.wait_for_event("rtp_stream")
    time.sleep(0.5)

    intervals_s = [first_interval_s, 3, 3, 1.5]
    for interval_s in intervals_s:
        start_time = time.monotonic()
        for index, packet in enumerate(packets):
            time.sleep(max(0, start_time + index / 50 - time.monotonic()))
            console.send_frame(packet)
        time.sleep(start_time + interval_s - time.monotonic())
    call.terminate()

    duration_s = measure_tone_duration_s(tmp_path / "heard.wav", FREQUENCY_HZ)
    assert duration_s > (len(intervals_s) - 0.5) * TONE_DURATION_S
