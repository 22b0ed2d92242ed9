"""Prints, for each range of seeds and each check, the count of failing seeds and its ceiling.

Exits with 1 if a count exceeds its ceiling or a safety check fails, unless known_failures.toml
expects that, and with 2 on an error.
"""

import argparse
import json
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict
from pathlib import Path

from .known_failures import load_known_failures
from .ranges import RANGES_PATH, GateError, SeedRange, load_ranges
from .report import Comparison, compare_results, format_exempt_frames, select_results
from .runner import SeedResult, Simulator


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m tests.sim.seed_gate", description=__doc__)
    add_option = parser.add_argument
    add_option("simulator", nargs="?", type=Path, default=Path("build/bin/roamlink-sim"))
    add_option("--range", action="append", dest="range_names", help="run only this range")
    add_option("--original-seeds", action="store_true", help="omit the added seeds")
    add_option("--set", action="append", default=[], help="override a key of every scenario")
    add_option("--generator", type=Path, help="take the fuzz scenarios from this simulator")
    add_option("--jobs", type=int, default=len(os.sched_getaffinity(0)), help="parallel runs")
    add_option("--ranges-file", type=Path, default=RANGES_PATH)
    add_option = parser.add_argument_group("options for CTest").add_argument
    add_option("--shard", type=int, nargs=2, default=(0, 1), metavar=("INDEX", "COUNT"))
    add_option("--save", type=Path, help="write the results to this file instead of comparing")
    add_option("--load", type=Path, nargs="+", help="compare saved results instead of running")
    add_option("--only", choices=("safety", "ceilings"), help="fail only for this kind of check")
    return parser.parse_args()


def select_ranges(arguments: argparse.Namespace) -> list[SeedRange]:
    ranges = load_ranges(arguments.ranges_file)
    names = arguments.range_names or list(ranges)
    if unknown_names := sorted(set(names) - ranges.keys()):
        raise GateError(f"--range {unknown_names[0]}: expected one of {', '.join(ranges)}")
    return [ranges[name] for name in names]


def run_shard(
    arguments: argparse.Namespace, simulator: Simulator, ranges: list[SeedRange], set_name: str
) -> list[SeedResult]:
    tasks = [(each, seed) for each in ranges for seed in sorted(each.seed_sets[set_name].seeds)]
    shard_index, shard_count = arguments.shard
    with ThreadPoolExecutor(arguments.jobs) as executor:
        shard = tasks[shard_index::shard_count]
        return list(executor.map(lambda task: simulator.run_seed(*task), shard))


def save_results(path: Path, simulator: Simulator, results: list[SeedResult]) -> None:
    rows = [asdict(result) for result in results]
    path.write_text(json.dumps({"digest": simulator.compute_digest(), "results": rows}))


def load_results(paths: list[Path], simulator: Simulator) -> list[SeedResult]:
    """Raise GateError if a file was saved with other inputs than those of `simulator`."""
    digest = simulator.compute_digest()
    results: list[SeedResult] = []
    for path in paths:
        saved = json.loads(path.read_text())
        if saved["digest"] != digest:
            raise GateError(f"{path} was saved with another simulator, case file or --set")
        results.extend(SeedResult(**row) for row in saved["results"])
    return results


def print_comparisons(
    seed_range: SeedRange, set_name: str, all_results: list[SeedResult]
) -> list[Comparison]:
    results = select_results(seed_range, set_name, all_results)
    comparisons = list(compare_results(seed_range.seed_sets[set_name], results))
    failing_count = sum(bool(result.failed_checks) for result in results)
    print(f"{seed_range.name}, {set_name} seeds: {failing_count} of {len(results)} fail")
    for line in [*map(Comparison.format_row, comparisons), *format_exempt_frames(results)]:
        print(line)
    return comparisons


def run_gate(arguments: argparse.Namespace) -> int:
    ranges = select_ranges(arguments)
    set_names = ["original"] if arguments.original_seeds else ["original", "all"]
    generator = arguments.generator or arguments.simulator
    simulator = Simulator(arguments.simulator, generator, arguments.set)
    if arguments.load:
        results = load_results(arguments.load, simulator)
    else:
        results = run_shard(arguments, simulator, ranges, set_names[-1])
    if arguments.save:
        save_results(arguments.save, simulator, results)
        return 0

    excesses = [
        (seed_range, set_name, comparison)
        for seed_range in ranges
        for set_name in set_names
        for comparison in print_comparisons(seed_range, set_name, results)
        if comparison.exceeds_ceiling
        and arguments.only in (None, "safety" if comparison.is_safety_check else "ceilings")
    ]
    known_failures = load_known_failures(arguments.ranges_file)
    failures = []
    for seed_range, set_name, comparison in excesses:
        if issues := known_failures.find_issues(seed_range.name, set_name, comparison):
            row_name = f"{seed_range.name}, {set_name} seeds: {comparison.label}"
            print(f"XFAIL {row_name} ({', '.join(sorted(issues))})")
        else:
            failures.append((seed_range, set_name, comparison))
    if not failures:
        return 0
    for seed_range, set_name, comparison in failures:
        print(
            f"\nFAILED {seed_range.name}, {set_name} seeds: {comparison.label} "
            f"{comparison.value:g} > {comparison.ceiling:g}\n"
            f"  seeds: {' '.join(map(str, comparison.seeds))}\n"
            f"  run:   {simulator.format_shell_command(seed_range)}"
        )
    safety_count = sum(comparison.is_safety_check for _, _, comparison in failures)
    print(
        "\nA run prints the time and the phones of each violation. To trace one, append "
        "--trace PHONE,PHONE --trace-start SECONDS.\n"
        f"Rows above their ceiling: {len(failures) - safety_count}. "
        f"Rows with a safety violation: {safety_count}."
    )
    return 1


def main() -> int:
    try:
        return run_gate(parse_arguments())
    except (GateError, OSError, subprocess.CalledProcessError) as error:
        print(f"error: {error}", file=sys.stderr)
        return 2


if __name__ == "__main__":
    sys.exit(main())
