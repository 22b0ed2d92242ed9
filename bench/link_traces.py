"""Reads a directory of link traces, and computes the most that a call or a file can get of them.

A link is NAME.up and NAME.down, or NAME.capacity for both directions, in the format of Mahimahi.
NAME.delay may give its one-way delay for each 10 ms. Any file may be compressed, as FILE.xz.
"""

import argparse
import bisect
import itertools
import lzma
import math
import sys
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path

from bench.run import BUILD_DIRECTORY, EXIT_SKIPPED
from lab.stream_report import DEADLINE_MS, FRAME_INTERVAL_MS

OUTPUT_DIRECTORY = BUILD_DIRECTORY / "traces"
DEFAULT_DELAY_MS = 20
"""One way, for a link without NAME.delay."""
DELAY_INTERVAL_MS = 10
OPPORTUNITY_BITS = 1500 * 8
QUEUE_MS = 1000
"""At the trace's mean rate. Cellular links have deep buffers."""
PEER_DELAY_MS = 5
"""Of the other phone's best link."""
USABLE_DEADLINE_MS = 94
"""The deadline less the margin that a receiver keeps for the error of its clock offset."""
WARMUP_S = 5
"""The part of each trace that precedes the measurement."""
MAX_DURATION_S = 3600


@dataclass(frozen=True)
class DeliveryTrace:
    path: Path
    """An uncompressed copy."""
    times_ms: list[int]

    def count_opportunities(self, end_ms: float) -> int:
        """Before `end_ms`. The trace repeats."""
        period_count, last_ms = divmod(math.ceil(end_ms) - 1, self.times_ms[-1])
        return max(period_count * len(self.times_ms) + bisect.bisect(self.times_ms, last_ms), 0)

    def find_opportunity_ms(self, start_ms: float) -> int:
        period_count, index = divmod(self.count_opportunities(start_ms), len(self.times_ms))
        return period_count * self.times_ms[-1] + self.times_ms[index]

    def get_capacity_bits(self, start_ms: float, end_ms: float) -> int:
        count = self.count_opportunities(end_ms) - self.count_opportunities(start_ms)
        return count * OPPORTUNITY_BITS


@dataclass(frozen=True)
class TracedLink:
    name: str
    uplink: DeliveryTrace
    downlink: DeliveryTrace
    base_delay_ms: int
    extra_delays_ms: list[int]
    delay_path: Path
    """Holds `extra_delays_ms`."""

    def find_delay_ms(self, entry_ms: float, *, is_uplink: bool) -> float:
        """Of a packet that finds the link idle."""
        exit_ms = (self.uplink if is_uplink else self.downlink).find_opportunity_ms(entry_ms)
        extra_ms = self.extra_delays_ms[exit_ms // DELAY_INTERVAL_MS % len(self.extra_delays_ms)]
        return exit_ms - entry_ms + self.base_delay_ms + extra_ms


@dataclass(frozen=True)
class CallBound:
    """What copies of each frame on all links would deliver, if no copy delayed another."""

    on_time_ratio: float
    usable_on_time_ratio: float
    """Within USABLE_DEADLINE_MS."""
    gap_ms: int


def compute_call_bound(
    links: Sequence[TracedLink],
    uplink_times_ms: Iterable[float],
    downlink_times_ms: Iterable[float],
) -> CallBound:
    """The times are those at which the traced phone, and its peer, submit frames."""
    streams = [
        [
            PEER_DELAY_MS
            + min(link.find_delay_ms(time_ms + offset_ms, is_uplink=is_uplink) for link in links)
            for time_ms in times_ms
        ]
        for times_ms, offset_ms, is_uplink in (
            (uplink_times_ms, 0, True),
            (downlink_times_ms, PEER_DELAY_MS, False),
        )
    ]
    delays_ms = list(itertools.chain(*streams))
    gap_lengths = [
        len(list(run))
        for stream in streams
        for is_late, run in itertools.groupby(delay_ms > DEADLINE_MS for delay_ms in stream)
        if is_late
    ]
    return CallBound(
        sum(delay_ms <= DEADLINE_MS for delay_ms in delays_ms) / len(delays_ms),
        sum(delay_ms <= USABLE_DEADLINE_MS for delay_ms in delays_ms) / len(delays_ms),
        max(gap_lengths, default=0) * FRAME_INTERVAL_MS,
    )


def list_call_cases(links: list[TracedLink]) -> list[tuple[TracedLink, ...]]:
    """Each link alone, and each pair."""
    return [*itertools.combinations(links, 1), *itertools.combinations(links, 2)]


def get_case_name(links: Sequence[TracedLink]) -> str:
    return "+".join(link.name for link in links)


def _read_values(path: Path) -> list[int]:
    try:
        data = lzma.decompress(path.read_bytes()) if path.suffix == ".xz" else path.read_bytes()
        values = [int(line) for line in data.split()]
    except (ValueError, lzma.LZMAError) as error:
        raise ValueError(f"{path} must have one integer per line") from error
    if not values or min(values) < 0:
        raise ValueError(f"{path} must have at least one value, and none below 0")
    return values


def _write_values(path: Path, values: list[int]) -> Path:
    path.write_text("".join(f"{value}\n" for value in values))
    return path


def load_links(directory: Path, output_directory: Path = OUTPUT_DIRECTORY) -> list[TracedLink]:
    """Also writes uncompressed copies to `output_directory`. Raises `ValueError` or `OSError`."""
    if directory.resolve() == output_directory.resolve():
        raise ValueError(f"the traces must be outside {output_directory}, which is overwritten")
    paths = {Path(path.name.removesuffix(".xz")): path for path in directory.iterdir()}
    output_directory.mkdir(parents=True, exist_ok=True)

    def load_trace(name: str, suffix: str) -> DeliveryTrace:
        path = paths.get(Path(name + suffix)) or paths.get(Path(f"{name}.capacity"))
        if path is None:
            raise ValueError(f"{directory} has no {name}{suffix}")
        times_ms = _read_values(path)
        if times_ms != sorted(times_ms) or times_ms[-1] == 0:
            raise ValueError(f"the times of {path} must never decrease, and the last be above 0")
        return DeliveryTrace(_write_values(output_directory / (name + suffix), times_ms), times_ms)

    links = []
    for name in sorted({key.stem for key in paths if key.suffix in (".up", ".down", ".capacity")}):
        path = paths.get(Path(f"{name}.delay"))
        delays_ms = [max(each, 1) for each in _read_values(path)] if path else [DEFAULT_DELAY_MS]
        base_ms = min(delays_ms)
        extras_ms = [delay_ms - base_ms for delay_ms in delays_ms]
        delay_path = _write_values(output_directory / f"{name}.extra_delay", extras_ms)
        uplink, downlink = load_trace(name, ".up"), load_trace(name, ".down")
        links.append(TracedLink(name, uplink, downlink, base_ms, extras_ms, delay_path))
    if not links:
        raise ValueError(f"{directory} has no NAME.up, NAME.down or NAME.capacity")
    return links


def parse_arguments(
    parser: argparse.ArgumentParser, workloads: Sequence[str]
) -> tuple[argparse.Namespace, list[TracedLink]]:
    """Adds the common options. Without a directory, exits as a skipped benchmark."""
    parser.add_argument("directory", type=Path, nargs="?", help="the traces; see docs/lab.md")
    parser.add_argument("--links", nargs="+", metavar="NAME", help="default: all")
    parser.add_argument("--workloads", nargs="+", choices=workloads, default=workloads)
    parser.add_argument("--duration", type=int, default=110, help="seconds (default: 110)")
    arguments = parser.parse_args()
    if not 1 <= arguments.duration <= MAX_DURATION_S:
        parser.error(f"--duration must be from 1 to {MAX_DURATION_S}")
    if arguments.directory is None:
        print("Skipped: name a directory of traces.")
        sys.exit(EXIT_SKIPPED)
    try:
        links = load_links(arguments.directory)
    except (ValueError, OSError) as error:
        parser.error(str(error))
    names = [link.name for link in links]
    if unknown_names := set(arguments.links or ()) - set(names):
        parser.error(f"--links: no trace is named {sorted(unknown_names)}; choose from {names}")
    return arguments, [link for link in links if link.name in (arguments.links or names)]


def print_table(header: Sequence[str], rows: Iterable[Sequence[str]]) -> None:
    for cells in (header, ["---"] * len(header), *rows):
        print(f"| {' | '.join(cells)} |")
    print(flush=True)
