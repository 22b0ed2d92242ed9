"""Samples a running lab, and turns the samples into timeline lanes."""

import itertools
import threading
from collections import defaultdict
from collections.abc import Sequence
from typing import Any, Self

from lab.fleet import Fleet, Phone
from lab.node import Link
from lab.sandbox import Statistics
from lab.stream_report import DEADLINE_MS, FRAME_INTERVAL_MS, StreamReport
from lab.timeline import Lane, Span

SAMPLE_INTERVAL_S = 0.1


class Recorder:
    """While entered, samples every link's counters and the active paths of `phones`."""

    def __init__(self, fleet: Fleet, phones: Sequence[Phone]) -> None:
        self._fleet = fleet
        self._phones = phones
        self._statistics: list[Statistics] = []
        self._stop_event = threading.Event()
        self._sampler = threading.Thread(target=self._sample_counters)

    def __enter__(self) -> Self:
        self._watchers = {
            phone.name: phone.start_command("status", "--watch", "--interval", SAMPLE_INTERVAL_S)
            for phone in self._phones
        }
        self._sampler.start()
        return self

    def __exit__(self, *exception: object) -> None:
        self._stop_event.set()
        self._sampler.join()
        for watcher in self._watchers.values():
            watcher.terminate()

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
        samples: dict[str, list[tuple[float, str]]] = defaultdict(list)
        for name, watcher in self._watchers.items():
            for status in watcher.events:
                for peer in status["peers"]:
                    paths = [path for path in peer["paths"] if path["role"] == "active"]
                    label = self._describe_path(paths[0]) if paths else str(peer["state"])
                    samples[f"{name} -> {peer['name']}"].append((status["lab_time"], label))
        return [Lane(name, _merge_samples(samples[name])) for name in sorted(samples)]

    def _sample_counters(self) -> None:
        while not self._stop_event.wait(SAMPLE_INTERVAL_S):
            self._statistics.append(self._fleet.lab.get_statistics())

    def _describe_path(self, path: dict[str, Any]) -> str:
        for server in self._fleet.servers:
            if path["remote"].startswith((f"{server.wired.ipv4}:", f"[{server.wired.ipv6}]:")):
                return f"{path['link']} through {server.name}"
        return f"{path['link']} direct ({path['kind']})"


def _merge_samples(samples: list[tuple[float, str]]) -> list[Span]:
    """Return one span for each run of (time, label) samples with the same label."""
    spans: list[Span] = []
    for (start, label), (end, _) in itertools.pairwise(samples):
        continues_span = spans and spans[-1].label == label
        spans.append(Span(spans.pop().start if continues_span else start, end, label))
    return spans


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
