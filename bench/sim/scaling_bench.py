"""CPU time and memory per phone in the simulated peak, and independence of the thread count."""

import argparse
import os
import resource
import sys
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from bench.run import EXIT_SKIPPED
from bench.sim.simulator_runs import run_simulator

MIN_CORE_COUNT = 8


def run_peak(scale: float, thread_count: int) -> dict[str, Any]:
    return run_simulator("peak_tower_failure", f"--scale={scale}", f"--threads={thread_count}")


def read_child_cpu_seconds() -> float:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def measure_peak(scale: float, core_count: int) -> dict[str, Any]:
    """Print the costs at `scale`, and return the summary.

    Copies of the run fill the machine, so that the work per thread and the contention for caches
    are the same at every scale.
    """
    copy_count = min(core_count, round(1 / scale))
    thread_count = core_count // copy_count
    start_cpu_s = read_child_cpu_seconds()
    with ThreadPoolExecutor(copy_count) as executor:
        summary, *_ = executor.map(run_peak, [scale] * copy_count, [thread_count] * copy_count)
    cpu_s = (read_child_cpu_seconds() - start_cpu_s) / copy_count
    max_resident_kb = resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss * 1.024
    phone_count = summary["counts"]["phones"]
    print(
        f"{copy_count} x {phone_count} phones, {thread_count} threads each:"
        f" {summary['run']['wall_time_s']:.0f} s;"
        f" per phone {cpu_s * 1000 / phone_count:.1f} CPU-ms,"
        f" {summary['counts']['events'] / phone_count:.0f} events,"
        f" {max_resident_kb / phone_count:.0f} KB resident,"
        f" {summary['memory_bytes_per_phone'] / 1000:.1f} KB of Endpoint heap;"
        f" {summary['memory_bytes_per_connection'] / 1000:.1f} KB per connection",
        flush=True,
    )
    return summary


def select_results(summary: dict[str, Any]) -> dict[str, Any]:
    return {key: value for key, value in summary.items() if not key.startswith(("run", "memory"))}


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m bench.sim.scaling_bench", description=__doc__)
    parser.add_argument("--scales", type=float, nargs="+", default=[0.1, 1], help="ascending")
    scales = parser.parse_args().scales
    core_count = len(os.sched_getaffinity(0))
    if core_count < MIN_CORE_COUNT:
        print(f"The full peak needs a machine with {MIN_CORE_COUNT} cores.")
        return EXIT_SKIPPED
    summary, *_ = [measure_peak(scale, core_count) for scale in scales]
    if select_results(run_peak(scales[0], core_count - 1)) != select_results(summary):
        print("The summary depends on the thread count.")
        return 1
    print("The summary does not depend on the thread count.")
    return 0


if __name__ == "__main__":
    sys.exit(main())
