"""A scenario on real sockets, in the simulator at the same delays, and in the simulator alone.

Writes the plots and the delay traces to the results directory.
"""

import argparse
import json
import os
import sys
import tomllib
from pathlib import Path

from bench.run import BUILD_DIRECTORY, EXIT_SKIPPED, RESULTS_DIRECTORY, SOURCE_DIRECTORY
from bench.sim.peak_table import ROWS, Row, list_values, print_table
from bench.sim.simulator_runs import Summary, run_scenario, run_simulator

TRACE_VALUES_PER_SECOND = 100
MAX_TRACE_OFFSET_S = 86_400
PEAK_PHONE_COUNT = 40_000
# A busy machine with 32 cores held 2,000 phones, and not 3,000.
PHONES_PER_CORE = 62.5
# At 3.2 descriptors per phone, within the usual hard limit of a container.
MAX_PHONE_COUNT = 5_000
MIN_CORE_COUNT = 4
GENERATOR_ROWS = (
    Row("mean_frame_size"),
    Row("mean_frame_size_steady"),
    Row("counts", "call_holds"),
    *(
        Row(f"control_{kind}_{metric}", statistic)
        for kind in ("direct", "server")
        for metric, statistic in (
            ("delay_ms", "p50"),
            ("delay_ms", "p99"),
            ("gap_ms", "p99"),
            ("on_time_ratio", ""),
            ("loss_ratio", ""),
        )
    ),
    Row("generator_lag_ms", "p99"),
    Row("generator_lag_ms", "max"),
    Row("relay_transit_ms", "p99"),
    Row("server_cores"),
    Row("relayed_call_packets_per_s"),
    Row("relayed_call_mbit_s"),
    Row("relayed_file_mbit_s"),
)


def list_link_profiles(path: Path) -> set[str]:
    scenario = tomllib.loads(path.read_text())
    base = scenario.get("extends")
    return set(scenario.get("links", {})) | (
        list_link_profiles(path.parent / base) if base else set()
    )


def make_delay_options(scenario: str, trace_directory: Path) -> list[str]:
    """Returns the options with which the simulator replays the output of `--delay-traces`."""
    link_path = trace_directory.resolve() / "link.txt"
    length_s = min(len(link_path.read_text().split()) / TRACE_VALUES_PER_SECOND, MAX_TRACE_OFFSET_S)
    options = [f"--set=pool.delay_trace='{link_path.with_name('server.txt')}'"]
    for profile in sorted(list_link_profiles(SOURCE_DIRECTORY / "scenarios" / f"{scenario}.toml")):
        options.append(f"--set=links.{profile}.delay_trace='{link_path}'")
        options.append(f"--set=links.{profile}.trace_offset_s=[0, {length_s}]")
    return options


def main() -> int:
    core_count = len(os.sched_getaffinity(0))
    phone_count = min(core_count * PHONES_PER_CORE, MAX_PHONE_COUNT)
    parser = argparse.ArgumentParser(
        prog="python3 -m bench.load.real_socket_bench", description=__doc__
    )
    parser.add_argument("scenario", nargs="?", default="peak_tower_failure")
    parser.add_argument("--scale", type=float, default=phone_count / PEAK_PHONE_COUNT)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    parser.add_argument("--threads", type=int, help="of each program")
    parser.add_argument(
        "--real-run",
        type=Path,
        metavar="DIR",
        help="use the delay traces and the JSON output (summary.json) of an earlier run",
    )
    arguments = parser.parse_args()
    if core_count < MIN_CORE_COUNT and not arguments.real_run:
        print(f"Skipped: 30 servers and their load need {MIN_CORE_COUNT} cores, not {core_count}.")
        return EXIT_SKIPPED

    RESULTS_DIRECTORY.mkdir(parents=True, exist_ok=True)
    scenario = arguments.scenario
    options = [f"--scale={arguments.scale}", f"--seed={arguments.seed}"]
    options += [f"--set={override}" for override in arguments.set]
    options += [f"--threads={arguments.threads}"] if arguments.threads else []
    trace_directory = arguments.real_run or RESULTS_DIRECTORY / "delay-traces"
    real: Summary
    if arguments.real_run:
        real = json.loads((trace_directory / "summary.json").read_text().splitlines()[-1])
    else:
        real = run_scenario(
            BUILD_DIRECTORY / "bin" / "roamlink-load",
            scenario,
            *options,
            f"--delay-traces={trace_directory}",
            f"--report={RESULTS_DIRECTORY}/roamlink-load-peak.svg",
        )
    summaries = {
        "Real sockets": real,
        "Simulated at the same delays": run_simulator(
            scenario, *options, *make_delay_options(scenario, trace_directory)
        ),
        "Simulated": run_simulator(
            scenario, *options, f"--report={RESULTS_DIRECTORY}/roamlink-sim-peak.svg"
        ),
    }
    rows = (*ROWS, *GENERATOR_ROWS)
    print(f"{scenario}, {real['counts']['phones']:,} phones, seed {arguments.seed}\n")
    print_table({name: list_values(summary, rows) for name, summary in summaries.items()}, rows)
    return 0


if __name__ == "__main__":
    sys.exit(main())
