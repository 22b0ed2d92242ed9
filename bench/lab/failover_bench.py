"""Audio gap and bytes of a phone-to-phone call whose Wi-Fi fails silently, in the lab."""

import argparse
import itertools
import json
import statistics
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from dataclasses import asdict, dataclass
from pathlib import Path

from bench.lab.measurement import DEFAULT_JOB_COUNT, Measurement, measure_failover
from bench.lab.systems import SYSTEMS, build_peers, find_missing_requirement
from lab import LOSSY_LTE, LOSSY_WIFI, LTE, WIFI, Lab

LINK_PROFILES = {"clean": (WIFI, LTE), "lossy": (LOSSY_WIFI, LOSSY_LTE)}
FAILED_PHONES = {"alice": [0], "bob": [1], "both": [0, 1]}
"""In one-way talk alice is the sender."""
TALK_MODES = ("two-way", "one-way")


@dataclass(frozen=True)
class Case:
    links: str
    talk: str
    failed: str
    system: str


def measure_case(case: Case, seed: int) -> Measurement:
    with tempfile.TemporaryDirectory() as directory, Lab(Path(directory), seed=seed) as lab:
        call = SYSTEMS[case.system](lab, *LINK_PROFILES[case.links])
        failed_links = [
            call.streams[index].sender.host.wifi for index in FAILED_PHONES[case.failed]
        ]
        streams = call.streams if case.talk == "two-way" else [call.forward]
        return measure_failover(lab, streams, failed_links, seed)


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
    parser.add_argument(
        "--jobs", type=int, default=DEFAULT_JOB_COUNT, help="labs that run in parallel"
    )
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
