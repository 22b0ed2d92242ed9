"""`--rtp-bridge` ignores telephone events (RFC 4733), also a digit that is dialed repeatedly."""

import struct
import time

import numpy as np
import pytest

from tests.support.audio_signals import read_samples

EVENT_PAYLOAD_TYPE = 101
TICKS_PER_PACKET = 960
TONE_PACKET_COUNT = 5
END_COPY_COUNT = 2
DIGIT_INTERVAL_PACKET_COUNT = 8
VOLUME = 10


def send_digits(console, digits):
    """Send a tone of 100 ms every 160 ms, and no audio between them."""
    start_time = time.monotonic()
    sequence = 0
    for digit_index, digit in enumerate(digits):
        start_index = digit_index * DIGIT_INTERVAL_PACKET_COUNT
        for index in range(TONE_PACKET_COUNT + END_COPY_COUNT):
            time.sleep(max(0, start_time + (start_index + index) / 50 - time.monotonic()))
            payload_type = EVENT_PAYLOAD_TYPE | (0x80 if index == 0 else 0)
            timestamp = start_index * TICKS_PER_PACKET
            flags = VOLUME | (0x80 if index + 1 >= TONE_PACKET_COUNT else 0)
            duration = min(index + 1, TONE_PACKET_COUNT) * TICKS_PER_PACKET
            header = struct.pack(">BBHII", 0x80, payload_type, sequence, timestamp, 7)
            console.send_frame(header + struct.pack(">BBH", digit, flags, duration))
            sequence += 1


@pytest.mark.parametrize("digits", ["8888", "1235"])
def test_digits_are_silent(alice, bob, loopback_pool, tmp_path, digits):
    console = loopback_pool.create_bridge()
    option = console.option.replace("--udp-bridge", "--rtp-bridge")
    up = bob.start_up(option, "--rtp-streams=1", "--allow-caller=alice")
    call = alice.start_call("bob", "--deadline=500", f"--output={tmp_path}/heard.wav")
    up.wait_for_event("rtp_stream")
    time.sleep(0.5)
    send_digits(console, map(int, digits))
    time.sleep(1.2)
    call.terminate()

    assert np.abs(read_samples(tmp_path / "heard.wav")).max(initial=0) < 0.01
