"""What the applications on the Python binding share. They print events and frames as JSON."""

import argparse
import itertools
import json
import random
import secrets
import time
from collections.abc import Iterator

from lab.stream_report import FRAME_INTERVAL_MS

FRAME_INTERVAL_S = FRAME_INTERVAL_MS / 1000
RTP_PREFIX = b"\x80\x6f"
"""As in a voice probe's frames, so that the capture recognizes these in plaintext too."""


def create_parser(description: str | None) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("state_directory")
    parser.add_argument("--seed", type=int, default=1, help="selects the silences")
    parser.add_argument("--clock-offset", type=int, default=0, help="seconds, from the true clock")
    return parser


def generate_frame_times(generator: random.Random | None) -> Iterator[float]:
    """With `generator`, the talk has silences. Frames that were due during a pause are left out."""
    frame_time = time.monotonic()
    while True:
        frame_count = generator.randrange(50, 500) if generator else 1
        for _ in range(frame_count):
            frame_time = max(frame_time + FRAME_INTERVAL_S, time.monotonic())
            yield frame_time
        frame_time += generator.uniform(0.2, 6) if generator else 0


def generate_frame_headers() -> Iterator[bytes]:
    """Each is unique within a run."""
    stream_id = secrets.token_bytes(6)
    return (RTP_PREFIX + stream_id + index.to_bytes(4, "big") for index in itertools.count())


def print_event(name: str, **fields: object) -> None:
    print(json.dumps({"event": name, **fields}), flush=True)


def print_frame(name: str, true_time: float, payload: bytes, **fields: object) -> None:
    """Without its trailing zeros, a frame is the same at every bitrate."""
    print_event(name, time=true_time, frame=payload.rstrip(b"\0").hex(), **fields)
