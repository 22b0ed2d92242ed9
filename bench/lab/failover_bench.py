"""Audio gap and bytes of a phone-to-phone call whose Wi-Fi fails silently, in the lab."""

import argparse
import itertools
import json
import os
import random
import statistics
import sys
import tempfile
import time
from collections.abc import Iterable
from concurrent.futures import ProcessPoolExecutor
from dataclasses import asdict, dataclass
from pathlib import Path

from bench.lab.systems import SYSTEMS, build_peers, find_missing_requirement
from lab import LOSSY_LTE, LOSSY_WIFI, LTE, WIFI, Lab, Link, Stream
from lab.sandbox import Statistics

LINK_PROFILES = {"clean": (WIFI, LTE), "lossy": (LOSSY_WIFI, LOSSY_LTE)}
FAILED_PHONES = {"alice": [0], "bob": [1], "both": [0, 1]}
"""In one-way talk alice is the sender."""
TALK_MODES = ("two-way", "one-way")
WARMUP_S = 5
STEADY_S = 5
OBSERVATION_S = 10
IN_FLIGHT_S = 0.1
"""The gap includes the frames that were in flight when the link failed."""
SRTP_BYTES_PER_S = 136 * 50


@dataclass(frozen=True)
class Case:
    links: str
    talk: str
    failed: str
    system: str


@dataclass(frozen=True)
class Measurement:
    gap_ms: int
    """The worse of the talking directions."""
    on_time_ratio: float
    late_count: int
    steady_byte_ratio: float
    """IP bytes that both phones sent before the failure, over one SRTP stream per talker."""
    failure_byte_ratio: float
    """The same, in the 10 s after the failure."""
    steady_wifi_ratio: float
    """Of those bytes before the failure, the share on Wi-Fi."""
    emulator_lag_ms: float
    """The emulator's longest stall after the failure. Tens of milliseconds can cause a gap."""


def count_sent_bytes(links: Iterable[Link], start: Statistics, end: Statistics) -> int:
    devices = (link.port.device for link in links)
    return sum(end.counters[name].sent_bytes - start.counters[name].sent_bytes for name in devices)


def measure_case(case: Case, seed: int) -> Measurement:
    phases = random.Random(seed)
    with tempfile.TemporaryDirectory() as directory, Lab(Path(directory), seed=seed) as lab:
        call = SYSTEMS[case.system](lab, *LINK_PROFILES[case.links])
        phones = [stream.sender.host for stream in call.streams]
        streams: list[Stream] = list(call.streams) if case.talk == "two-way" else [call.forward]
        for stream in streams:
            stream.sender.start_talking()
            time.sleep(phases.uniform(0, 0.02))
        # The failure comes at a random phase of the frame cadence and of every system's timers.
        time.sleep(WARMUP_S + phases.uniform(0, 2.5))
        start = lab.get_statistics()
        time.sleep(STEADY_S)
        before = lab.get_statistics()
        failure_time = lab.fail_links(*(phones[index].wifi for index in FAILED_PHONES[case.failed]))
        time.sleep(OBSERVATION_S)
        after = lab.get_statistics()
        interval = (failure_time - IN_FLIGHT_S, failure_time + OBSERVATION_S)
        reports = [stream.get_report(*interval) for stream in streams]
    links = [link for phone in phones for link in phone.links.values()]
    steady_bytes = count_sent_bytes(links, start, before)
    reference_bytes_per_s = SRTP_BYTES_PER_S * len(streams)
    return Measurement(
        gap_ms=max(report.gap_ms for report in reports),
        on_time_ratio=statistics.mean(report.on_time_ratio for report in reports),
        late_count=sum(report.late_count for report in reports),
        steady_byte_ratio=steady_bytes / STEADY_S / reference_bytes_per_s,
        failure_byte_ratio=count_sent_bytes(links, before, after)
        / OBSERVATION_S
        / reference_bytes_per_s,
        steady_wifi_ratio=count_sent_bytes((p.wifi for p in phones), start, before) / steady_bytes,
        emulator_lag_ms=after.max_lag_ms,
    )


def format_row(case: Case, runs: list[Measurement]) -> str:
    gaps_ms = [run.gap_ms for run in runs]
    cells = [
        *asdict(case).values(),
        f"{statistics.median(gaps_ms):.0f} / {max(gaps_ms)}",
        f"{statistics.mean(run.on_time_ratio for run in runs):.3f}",
        str(sum(run.late_count for run in runs)),
        f"{statistics.median(run.steady_byte_ratio for run in runs):.2f}",
        f"{statistics.median(run.failure_byte_ratio for run in runs):.2f}",
        f"{min(run.steady_wifi_ratio for run in runs):.2f}",
        f"{max(run.emulator_lag_ms for run in runs):.0f}",
    ]
    return f"| {' | '.join(cells)} |"


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="python3 -m bench.lab.failover_bench", description=__doc__
    )
    for name, choices, default in (
        ("links", list(LINK_PROFILES), ["clean"]),
        ("talk", list(TALK_MODES), ["two-way"]),
        ("failed", list(FAILED_PHONES), ["alice", "both"]),
        ("systems", list(SYSTEMS), list(SYSTEMS)),
    ):
        help_text = f"default: {' '.join(default)}"
        parser.add_argument(
            f"--{name}", nargs="+", choices=choices, default=default, help=help_text
        )
    parser.add_argument("--runs", type=int, default=3, help="per case (default: 3)")
    job_count = (len(os.sched_getaffinity(0)) + 1) // 2
    parser.add_argument("--jobs", type=int, default=job_count, help="labs that run in parallel")
    parser.add_argument("--json", action="store_true", help="print each run instead of a table")
    arguments = parser.parse_args()
    if min(arguments.runs, arguments.jobs) < 1:
        parser.error("--runs and --jobs must be at least 1")
    return arguments


def main() -> int:
    arguments = parse_arguments()
    for system in list(arguments.systems):
        if requirement := find_missing_requirement(system):
            print(f"Skipping {system}, which needs {requirement}.", file=sys.stderr)
            arguments.systems.remove(system)
    if any(name.startswith("webrtc") for name in arguments.systems):
        build_peers()
    dimensions = (arguments.links, arguments.talk, arguments.failed, arguments.systems)
    cases = [Case(*values) for values in itertools.product(*dimensions)]
    # Systems alternate within each seed, so that all of them see the same machine load.
    jobs = [(case, seed) for seed in range(1, arguments.runs + 1) for case in cases]
    runs: dict[Case, list[Measurement]] = {case: [] for case in cases}
    with ProcessPoolExecutor(arguments.jobs) as executor:
        futures = [executor.submit(measure_case, *job) for job in jobs]
        for (case, seed), future in zip(jobs, futures, strict=True):
            if error := future.exception():
                print(f"{case}, seed {seed}: {error}", file=sys.stderr)
                continue
            runs[case].append(future.result())
            if arguments.json:
                print(
                    json.dumps(asdict(case) | {"seed": seed} | asdict(future.result())), flush=True
                )
    if not arguments.json:
        print(
            "| Links | Talk | Wi-Fi fails at | System | Gap, median / max (ms) | On time "
            "| Late frames | Bytes before | Bytes after | Least Wi-Fi share before "
            "| Emulator lag (ms) |"
        )
        print("|---" * 11 + "|")
        print("\n".join(format_row(case, values) for case, values in runs.items() if values))
    return 0 if sum(map(len, runs.values())) == len(jobs) else 1


if __name__ == "__main__":
    sys.exit(main())
