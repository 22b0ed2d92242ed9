"""Measures `--rtp-bridge` on loopback: its delay, its CPU time, and whether tones stay whole."""

import ctypes
import itertools
import shlex
import signal
import statistics
import struct
import tempfile
import time
from pathlib import Path

import numpy as np

from lab.loopback import LoopbackPool, find_free_ports
from lab.process import wait_until
from lab.speech import OPUS_APPLICATION_VOIP

DURATION_S = 10
SAMPLE_RATE = 48_000
FRAME_SAMPLE_COUNT = 960
RTP_HEADER = struct.Struct(">BBHII")
TONE_HZ = 400
TONE_LEVEL = 0.25
FFMPEG = (
    f"ffmpeg -nostdin -re -f lavfi -i sine={TONE_HZ}:sample_rate={{rate}}:samples_per_frame=2048 "
    "-af volume=2 -c:a libopus {options} -f rtp rtp://127.0.0.1:{{port}}"
)
GSTREAMER = (
    f"gst-launch-1.0 -q audiotestsrc is-live=true freq={TONE_HZ} volume={TONE_LEVEL} ! "
    "audio/x-raw,channels=2 ! opusenc {options} ! rtpopuspay ! udpsink host=127.0.0.1 port={{port}}"
)
CASES = [  # The name, the count of calls, and the sender of each.
    ("ffmpeg, 20 ms", 1, FFMPEG.format(rate=48_000, options="")),
    ("ffmpeg, 120 ms, in bursts", 1, FFMPEG.format(rate=8000, options="-frame_duration 120")),
    ("GStreamer, 2.5 ms", 1, GSTREAMER.format(options="frame-size=2.5 bitrate=128000")),
    ("GStreamer, 20 ms", 1, GSTREAMER.format(options="")),
    ("GStreamer, 20 ms", 16, GSTREAMER.format(options="")),
]


def count_damaged_frames(path: Path) -> tuple[int, int]:
    """Return how many frames after the first 2 s differ from their predecessor, and of how many."""
    samples = np.fromfile(path, np.int16, offset=44)[2 * SAMPLE_RATE : -SAMPLE_RATE] / 2**15
    frames = samples[: len(samples) // FRAME_SAMPLE_COUNT * FRAME_SAMPLE_COUNT]
    spectra = np.fft.rfft(frames.reshape(-1, FRAME_SAMPLE_COUNT)) * 2 / FRAME_SAMPLE_COUNT
    tones = spectra[:, TONE_HZ * FRAME_SAMPLE_COUNT // SAMPLE_RATE]
    is_damaged = (np.abs(np.diff(tones)) > TONE_LEVEL / 4) | (np.abs(tones[1:]) < TONE_LEVEL / 2)
    return int(is_damaged.sum()), len(is_damaged)


def measure_case(directory: Path, call_count: int, sender: str) -> str:
    with LoopbackPool(directory) as pool:
        pool.start_servers()
        phone, console = pool.add_device("phone"), pool.add_device("console")
        port = find_free_ports(4 * call_count)
        bridge = f"--rtp-bridge=127.0.0.1:{port}=127.0.0.1:{port + 2}"
        up = console.start_up(bridge, f"--rtp-streams={call_count}", "--allow-caller=phone")
        phone.start_up()
        for index in range(call_count):
            pool.start_process(*shlex.split(sender.format(port=port + 4 * index)))
        paths = [directory / f"{index}.wav" for index in range(call_count)]
        calls = [phone.start_call("console", f"--output={path}") for path in paths]
        wait_until(lambda: len(up.get_events("rtp_stream")) == call_count, "the streams")
        start_cpu_s = sum(up.get_system_process().cpu_times()[:2])
        time.sleep(DURATION_S)
        cpu_s = sum(up.get_system_process().cpu_times()[:2]) - start_cpu_s
        for call in calls:
            call.send_signal(signal.SIGTERM)
        for call in calls:
            call.wait_for_success()
    damaged_count, frame_count = np.sum([count_damaged_frames(path) for path in paths], axis=0)
    return f"{cpu_s / DURATION_S:.1%} of a core, {damaged_count} of {frame_count} frames damaged"


def measure_delays_ms(directory: Path) -> list[float]:
    """Return the times from a loud packet at one bridge to the first loud one from the peer's."""
    opus = ctypes.CDLL("libopus.so.0")
    encoder = ctypes.create_string_buffer(opus.opus_encoder_get_size(1))
    decoder = ctypes.create_string_buffer(opus.opus_decoder_get_size(1))
    opus.opus_encoder_init(encoder, SAMPLE_RATE, 1, OPUS_APPLICATION_VOIP)
    opus.opus_decoder_init(decoder, SAMPLE_RATE, 1)
    tone = 2**14 * np.sin(2 * np.pi * TONE_HZ * np.arange(FRAME_SAMPLE_COUNT) / SAMPLE_RATE)
    buffer = ctypes.create_string_buffer(2 * FRAME_SAMPLE_COUNT)
    delays_ms: list[float] = []
    click_time = None
    with LoopbackPool(directory) as pool:
        pool.start_servers()
        near, far = pool.create_bridge(), pool.create_bridge()
        pool.add_device("bob").start_up(far.option.replace("udp", "rtp"), "--rtp-streams=1")
        pool.add_device("alice").start_call("bob", near.option.replace("udp", "rtp"))
        start_time = time.monotonic()
        for index in range(50 * DURATION_S):
            while (timeout_s := start_time + index / 50 - time.monotonic()) > 0:
                for datagram in itertools.islice(far.iterate_frames(timeout_s), 1):
                    payload = datagram[RTP_HEADER.size :]
                    opus.opus_decode(decoder, payload, len(payload), buffer, FRAME_SAMPLE_COUNT, 0)
                    if click_time and np.frombuffer(buffer.raw, np.int16).max() > 2**12:
                        delays_ms.append(1000 * (time.monotonic() - click_time))
                        click_time = None
            is_click = index % 25 == 24
            samples = (tone * is_click).astype(np.int16).tobytes()
            size = opus.opus_encode(encoder, samples, FRAME_SAMPLE_COUNT, buffer, len(buffer))
            header = RTP_HEADER.pack(0x80, 111, index, index * FRAME_SAMPLE_COUNT, 1)
            near.send_frame(header + buffer.raw[:size])
            click_time = time.monotonic() if is_click else click_time
    return delays_ms


def main() -> None:
    with tempfile.TemporaryDirectory() as directory:
        delays_ms = measure_delays_ms(Path(directory))
    median_ms = statistics.median(delays_ms)
    print(
        f"RTP to RTP: median {median_ms:.0f} ms, max {max(delays_ms):.0f} ms, of {len(delays_ms)}"
    )
    for name, call_count, sender in CASES:
        with tempfile.TemporaryDirectory() as directory:
            result = measure_case(Path(directory), call_count, sender)
        print(f"{name}, calls: {call_count}: {result}")


if __name__ == "__main__":
    main()
