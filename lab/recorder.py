"""Samples a running lab, and turns the samples into timeline lanes."""

import itertools
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Any, Self

from lab.fleet import Fleet, Phone
from lab.node import Link
from lab.sandbox import Statistics
from lab.stream_report import DEADLINE_MS, FRAME_INTERVAL_MS, StreamReport
from lab.timeline import Lane, Span

COUNTER_INTERVAL_S = 0.1
STATUS_INTERVAL_S = 0.25
"""Each sample starts a `roamlink status` process, which takes about 20 ms of CPU time."""


class Recorder:
    """While entered, samples every link's counters and the active paths of `phones`."""

    def __init__(self, fleet: Fleet, phones: Sequence[Phone]) -> None:
        self._fleet = fleet
        self._phones = phones
        self._statistics: list[Statistics] = []
        self._path_samples: dict[str, list[tuple[float, str]]] = defaultdict(list)
        self._stop_event = threading.Event()
        self._executor = ThreadPoolExecutor(len(phones) + 1)

    def __enter__(self) -> Self:
        samplers: list[tuple[Callable[[], None], float]] = [
            (self._sample_counters, COUNTER_INTERVAL_S),
            *((partial(self._sample_paths, phone), STATUS_INTERVAL_S) for phone in self._phones),
        ]
        self._futures = [self._executor.submit(self._run_sampler, *entry) for entry in samplers]
        return self

    def __exit__(self, *exception: object) -> None:
        self._stop_event.set()
        self._executor.shutdown()
        for future in self._futures:
            future.result()

    def build_link_lane(self, link: Link, spans: Sequence[Span] = ()) -> Lane:
        """Return the rate that `link` sent plus received."""

        def get_byte_count(statistics: Statistics) -> int:
            counters = statistics.counters[link.port.device]
            return counters.sent_bytes + counters.received_bytes

        points = []
        for old, new in itertools.pairwise(self._statistics):
            bit_count = (get_byte_count(new) - get_byte_count(old)) * 8
            points.append((new.time, bit_count / (new.time - old.time) / 1000))
        return Lane(f"{link.host.name} {link.name}", list(spans), points, "kbit/s", "area")

    def build_path_lanes(self) -> list[Lane]:
        """Return each connection's active path, as its `roamlink status` named it."""
        lanes = []
        for name, samples in sorted(self._path_samples.items()):
            spans = []
            for label, run in itertools.groupby(
                itertools.pairwise(samples), lambda pair: pair[0][1]
            ):
                pairs = list(run)
                spans.append(Span(pairs[0][0][0], pairs[-1][1][0], label or "no path", not label))
            lanes.append(Lane(name, spans))
        return lanes

    def _run_sampler(self, take_sample: Callable[[], None], interval_s: float) -> None:
        while not self._stop_event.is_set():
            take_sample()
            self._stop_event.wait(interval_s)

    def _sample_counters(self) -> None:
        self._statistics.append(self._fleet.lab.get_statistics())

    def _sample_paths(self, phone: Phone) -> None:
        for peer in phone.run_command("status")["peers"]:
            labels = [
                self._describe_path(path) for path in peer["paths"] if path["role"] == "active"
            ]
            sample = (time.monotonic(), " + ".join(labels))
            self._path_samples[f"{phone.name} -> {peer['name']}"].append(sample)

    def _describe_path(self, path: dict[str, Any]) -> str:
        for server in self._fleet.servers:
            if path["remote"].startswith((f"{server.wired.ipv4}:", f"[{server.wired.ipv6}]:")):
                return f"{path['link']} through {server.name}"
        return f"{path['link']} direct ({path['kind']})"


def build_stream_lane(name: str, report: StreamReport) -> Lane:
    """Return the delay of each frame, with a span for each audio gap."""
    spans = [
        Span(gap[0].send_time, gap[-1].send_time + FRAME_INTERVAL_MS / 1000, "audio gap", True)
        for gap in report.gaps
    ]
    points = [
        (frame.send_time, round(frame.delay_ms, 2))
        for frame in report.frames
        if frame.delay_ms is not None
    ]
    return Lane(name, spans, points, "ms", "dots", DEADLINE_MS)
