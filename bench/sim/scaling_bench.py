"""CPU time and memory per phone in the simulated peak, and independence of the thread count."""

import argparse
import os
import resource
import sys
from typing import Any

from bench.run import EXIT_SKIPPED
from bench.sim.simulator_runs import run_simulator

MIN_CORE_COUNT = 8


def measure_peak(scale: float, thread_count: int) -> dict[str, Any]:
    """Print the costs of one run, and return the part of its summary that must repeat."""
    before = resource.getrusage(resource.RUSAGE_CHILDREN)
    summary = run_simulator("peak_tower_failure", f"--scale={scale}", f"--threads={thread_count}")
    after = resource.getrusage(resource.RUSAGE_CHILDREN)
    cpu_s = after.ru_utime + after.ru_stime - before.ru_utime - before.ru_stime
    phone_count = summary["counts"]["phones"]
    print(
        f"{phone_count} phones, {thread_count} threads: {summary.pop('run')['wall_time_s']:.0f} s;"
        f" per phone {cpu_s * 1000 / phone_count:.1f} CPU-ms,"
        f" {summary['counts']['events'] / phone_count:.0f} events,"
        f" {summary.pop('memory_bytes_per_phone') / 1000:.1f} KB of Endpoint heap;"
        f" {summary.pop('memory_bytes_per_connection') / 1000:.1f} KB per connection;"
        f" largest process so far {after.ru_maxrss * 1024 / 1e9:.2f} GB",
        flush=True,
    )
    return summary


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m bench.sim.scaling_bench", description=__doc__)
    parser.add_argument("--scales", type=float, nargs="+", default=[0.1, 1], help="ascending")
    scales = parser.parse_args().scales
    core_count = len(os.sched_getaffinity(0))
    if core_count < MIN_CORE_COUNT:
        print(f"The full peak needs a machine with {MIN_CORE_COUNT} cores.")
        return EXIT_SKIPPED
    expected = measure_peak(scales[0], core_count)
    for scale in scales:
        # Threads poll while they wait, so CPU times compare only at equal work per thread.
        summary = measure_peak(scale, max(1, round(core_count * scale)))
        if scale == scales[0] and summary != expected:
            print("The summary depends on the thread count.")
            return 1
    print("The summary does not depend on the thread count.")
    return 0


if __name__ == "__main__":
    sys.exit(main())
