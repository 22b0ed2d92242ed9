"""Goodput against offered load, for the default and for naive clients without shedding.

During the overload and the drain, the three servers share one core, so that the rest of the machine
can offer several times what they can serve.
"""

import json
import os
import subprocess
import sys
import time
from typing import Any

from bench.registry.load_runs import build_load_command, create_pool
from bench.run import EXIT_SKIPPED
from lab.sandbox import find_program

DEVICE_COUNT = 300_000
NAIVE_DEVICE_COUNT = 10_000
"""More naive clients could not even start."""
RATES_PER_S = (25_000, 32_000, 40_000)
"""Around the capacity of one core."""
OVERLOAD_FACTOR = 5
WINDOW_SECONDS = range(22, 28)
"""The scenario's window. Goodput leaves out its first second, in which the backlog forms."""
MIN_CORE_COUNT = 16


def run_overload(updates_per_s: int, is_naive: bool) -> dict[str, Any]:
    *generator_cores, server_core = sorted(os.sched_getaffinity(0))
    device_count = NAIVE_DEVICE_COUNT if is_naive else DEVICE_COUNT
    overrides = [
        f"tuning.uses_naive_registry_client={str(is_naive).lower()}",
        f"populations.phone.count={device_count}",
        f"registry_load.updates_per_phone_per_s={updates_per_s / device_count}",
    ]
    with create_pool() as pool:
        servers = [
            pool.start_process(
                *(find_program("roamlink-server"), "--state-dir", directory),
                *(["--no-shedding"] if is_naive else []),
            )
            for directory in sorted((pool.fleet_directory / "servers").iterdir())
        ]
        options = (f"--fleet-dir={pool.fleet_directory}", f"--threads={len(generator_cores) - 1}")
        command = [
            *("taskset", "--cpu-list", ",".join(map(str, generator_cores))),
            *build_load_command("registry_overload", overrides, *options),
        ]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as load:
            assert load.stdout is not None
            load.stdout.readline()  # The phones start.
            time.sleep(WINDOW_SECONDS.start - 1)
            for server in servers:
                for thread in server.get_system_process().threads():
                    os.sched_setaffinity(thread.id, {server_core})
            summary: dict[str, Any] = json.loads(load.stdout.readlines()[-1])
    if summary["violations"]["P4"] > 0:
        raise RuntimeError(f"P4 was violated: {summary['violations_by_check']}")
    return summary


def measure_goodput(updates_per_s: int, is_naive: bool = False) -> float:
    summary = run_overload(updates_per_s, is_naive)
    by_second = summary["acknowledgements_by_second"]
    seconds = WINDOW_SECONDS[1:]
    goodput: float = sum(by_second[seconds.start : seconds.stop]) / len(seconds)
    print(
        f"{'naive' if is_naive else 'default':7} offered {updates_per_s:7}/s:"
        f" goodput {goodput:6.0f}/s, drained in {max(0, len(by_second) - seconds.stop)} s,"
        f" unacknowledged {summary['counts']['unacknowledged_changes']},"
        f" generator lag {summary['generator_lag_ms']:.0f} ms",
        flush=True,
    )
    return goodput


def compare_overload_with_peak() -> None:
    peak_goodput = max(measure_goodput(rate) for rate in RATES_PER_S)
    goodput = measure_goodput(round(OVERLOAD_FACTOR * peak_goodput))
    print(f"at {OVERLOAD_FACTOR} times the peak, goodput is {goodput / peak_goodput:.0%} of it")


def main() -> int:
    if len(os.sched_getaffinity(0)) < MIN_CORE_COUNT:
        print(f"needs {MIN_CORE_COUNT} cores")
        return EXIT_SKIPPED
    compare_overload_with_peak()
    for rate in (1_000, 20_000):
        measure_goodput(rate, is_naive=True)
    return 0


if __name__ == "__main__":
    sys.exit(main())
