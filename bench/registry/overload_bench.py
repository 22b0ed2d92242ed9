"""Goodput against offered load, for the default and for naive clients without shedding.

The three servers share one core, so that the rest of the machine can offer several times what they
can serve.
"""

import os
import sys
from typing import Any

from bench.registry.load_runs import create_pool, run_load
from bench.run import EXIT_SKIPPED
from lab.sandbox import find_program

DEVICE_COUNT = 100_000
WINDOW_SECONDS = range(23, 28)
"""The seconds of the scenario's window after its first."""
MIN_CORE_COUNT = 16


def run_overload(updates_per_s: int, is_naive: bool) -> dict[str, Any]:
    core = max(os.sched_getaffinity(0))
    with create_pool() as pool:
        for directory in sorted((pool.fleet_directory / "servers").iterdir()):
            pool.start_process(
                *("taskset", "--cpu-list", core, find_program("roamlink-server")),
                *("--state-dir", directory, *(["--no-shedding"] if is_naive else [])),
            )
        overrides = [f"registry_load.updates_per_phone_per_s={updates_per_s / DEVICE_COUNT}"]
        if is_naive:
            # Naive clients could not even start at the scenario's rate, so there are fewer.
            overrides = [
                "tuning.uses_naive_registry_client=true",
                f"populations.phone.count={DEVICE_COUNT // 10}",
                f"registry_load.updates_per_phone_per_s={updates_per_s * 10 / DEVICE_COUNT}",
            ]
        return run_load("registry_overload", overrides, f"--fleet-dir={pool.fleet_directory}")


def main() -> int:
    if len(os.sched_getaffinity(0)) < MIN_CORE_COUNT:
        print(f"needs {MIN_CORE_COUNT} cores")
        return EXIT_SKIPPED
    for is_naive, rates in (
        (False, (25_000, 50_000, 250_000)),
        (True, (1_000, 20_000)),
    ):
        for rate in rates:
            summary = run_overload(rate, is_naive)
            by_second = summary["acknowledgements_by_second"]
            goodput = sum(by_second[WINDOW_SECONDS.start : WINDOW_SECONDS.stop]) / len(
                WINDOW_SECONDS
            )
            drain_s = max(0, len(by_second) - WINDOW_SECONDS.stop)
            print(
                f"{'naive' if is_naive else 'default':7} offered {rate:7}/s:"
                f" goodput {goodput:6.0f}/s, backlog drained within {drain_s} s,"
                f" unacknowledged {summary['counts']['unacknowledged_changes']},"
                f" generator lag {summary['generator_lag_ms']:.0f} ms",
                flush=True,
            )
    return 0


if __name__ == "__main__":
    sys.exit(main())
