"""The tower failure on real sockets and in the simulator, at the scale that this machine holds.

Writes the plots of both runs to the results directory.
"""

import argparse
import os
import sys

from bench.run import BUILD_DIRECTORY, EXIT_SKIPPED, RESULTS_DIRECTORY
from bench.sim.peak_table import ROWS, Row, list_values, print_table
from bench.sim.simulator_runs import run_scenario

SCENARIO = "peak_tower_failure"
PEAK_PHONE_COUNT = 40_000
# A busy machine with 32 cores held 2,000 phones, and not 3,000.
PHONES_PER_CORE = 62.5
# At 3.2 descriptors per phone, within the usual hard limit of a container.
MAX_PHONE_COUNT = 5_000
MIN_CORE_COUNT = 4
GENERATOR_ROWS = (
    Row("generator_lag_ms", "p99"),
    Row("generator_lag_ms", "max"),
    Row("relay_transit_ms", "p99"),
    Row("server_cores"),
    Row("relayed_call_packets_per_s"),
    Row("relayed_call_mbit_s"),
    Row("relayed_file_mbit_s"),
)


def main() -> int:
    core_count = len(os.sched_getaffinity(0))
    phone_count = min(core_count * PHONES_PER_CORE, MAX_PHONE_COUNT)
    parser = argparse.ArgumentParser(
        prog="python3 -m bench.load.real_socket_bench", description=__doc__
    )
    parser.add_argument("--scale", type=float, default=phone_count / PEAK_PHONE_COUNT)
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    if core_count < MIN_CORE_COUNT:
        print(f"Skipped: 30 servers and their load need {MIN_CORE_COUNT} cores, not {core_count}.")
        return EXIT_SKIPPED

    RESULTS_DIRECTORY.mkdir(parents=True, exist_ok=True)
    rows = (*ROWS, *GENERATOR_ROWS)
    columns = {}
    for heading, program in (("Real sockets", "roamlink-load"), ("Simulated", "roamlink-sim")):
        summary = run_scenario(
            BUILD_DIRECTORY / "bin" / program,
            SCENARIO,
            f"--scale={arguments.scale}",
            f"--seed={arguments.seed}",
            f"--report={RESULTS_DIRECTORY / program}-peak.svg",
        )
        columns[heading] = list_values(summary, rows)
    print(f"{SCENARIO}, {summary['counts']['phones']:,} phones, seed {arguments.seed}\n")
    print_table(columns, rows)
    return 0


if __name__ == "__main__":
    sys.exit(main())
