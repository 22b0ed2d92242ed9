"""Runs the peak suite in the simulator, and prints the worst seed beside each target."""

import argparse
import json
import os
import random
import sys
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

from bench.run import BUILD_DIRECTORY, RESULTS_DIRECTORY
from bench.sim.load_plot import write_load_plot
from bench.sim.peak_report import CaseResult, format_overview, format_targets, list_json_records
from bench.sim.peak_suite import CASES, SWEPT_CASES, SWEPT_LOADS, group_violations
from bench.sim.simulator_runs import Summary, run_scenario

DEFAULT_SCALE = 0.0125
QUICK_SCALE = 0.00625
DEFAULT_RUN_COUNT = 3
# Runs side by side are faster than threads in one run, but large runs exhaust the memory.
MIN_THREADS_AT_FULL_SCALE = 16


class Task(NamedTuple):
    case: str
    scale: float
    load: float | None = None
    """Replaces the case's own `shared_voice_load`."""


class Variant(NamedTuple):
    simulator: Path
    overrides: list[str]


def parse_case(text: str) -> str:
    name = text if text in CASES else f"peak_{text}"
    if name not in CASES:
        raise argparse.ArgumentTypeError(f"no case {text}; choose from {', '.join(CASES)}")
    return name


def parse_count(text: str) -> int:
    if not text.isdecimal() or int(text) == 0:
        raise argparse.ArgumentTypeError(f"expected a positive integer, got {text}")
    return int(text)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="/usr/bin/python3 -m bench.sim.peak_bench", description=__doc__
    )
    add = parser.add_argument
    add("cases", nargs="*", type=parse_case, metavar="CASE", help="default: all, and the sweep")
    add("--quick", action="store_true", help="250 phones, one seed and no sweep, unless given")
    add("--scale", type=float, help="of the peak cases; default: one region of 500 phones")
    add("--seed", type=int, default=random.randrange(10**6), help="the first; default: random")
    add("--runs", type=parse_count, help=f"consecutive seeds; default: {DEFAULT_RUN_COUNT}")
    add("--set", action="append", default=[], metavar="KEY=VALUE", help="overrides a scenario key")
    add("--simulator", type=Path, default=BUILD_DIRECTORY / "bin" / "roamlink-sim", metavar="FILE")
    add("--compare", type=Path, metavar="FILE", help="a second simulator, B, for the same seeds")
    add("--compare-set", action="append", default=[], metavar="KEY=VALUE", help="only for B")
    add("--jobs", type=parse_count, default=len(os.sched_getaffinity(0)), help="threads in all")
    add("--sweep", action=argparse.BooleanOptionalAction, help="also run and plot other loads")
    add("--loads", type=float, nargs="+", default=SWEPT_LOADS, help="the loads of the sweep")
    add("--plot", type=Path, default=RESULTS_DIRECTORY / "peak_load.png", metavar="FILE")
    add("--json", action="store_true", help="print each run's summary and targets as one line")
    arguments = parser.parse_args()
    if arguments.scale is None:
        arguments.scale = QUICK_SCALE if arguments.quick else DEFAULT_SCALE
    if arguments.runs is None:
        arguments.runs = 1 if arguments.quick else DEFAULT_RUN_COUNT
    if arguments.sweep is None:
        arguments.sweep = not arguments.cases and not arguments.quick
    return arguments


def list_tasks(arguments: argparse.Namespace) -> list[Task]:
    tasks = [
        Task(name, CASES[name].select_scale(arguments.scale, is_quick=arguments.quick))
        for name in arguments.cases or CASES
    ]
    if arguments.sweep:
        names = [name for name in arguments.cases or SWEPT_CASES if CASES[name].quick_scale is None]
        tasks += [Task(name, arguments.scale, load) for name in names for load in arguments.loads]
    return tasks


def list_variants(arguments: argparse.Namespace) -> dict[str, Variant]:
    variants = {"A": Variant(arguments.simulator, arguments.set)}
    if arguments.compare or arguments.compare_set:
        simulator = arguments.compare or arguments.simulator
        variants["B"] = Variant(simulator, arguments.set + arguments.compare_set)
    return variants


def run_seed(task: Task, variant: Variant, seed: int, thread_count: int) -> Summary:
    overrides = list(variant.overrides)
    if task.load is not None:
        overrides += [f"links.{link}.shared_voice_load={task.load}" for link in ("lte", "wifi")]
    summary = run_scenario(
        variant.simulator,
        task.case,
        f"--scale={task.scale}",
        f"--seed={seed}",
        f"--threads={thread_count}",
        *(f"--set={override}" for override in overrides),
    )
    return summary | {"violation_groups": group_violations(summary)}


def run_tasks(tasks: Sequence[Task], arguments: argparse.Namespace) -> Iterator[CaseResult]:
    """Yields the results in the order of `tasks`. Each seed has a process, and so a heap figure."""
    variants = list_variants(arguments)
    seeds = range(arguments.seed, arguments.seed + arguments.runs)
    spare_thread_count = arguments.jobs // (len(tasks) * len(variants) * len(seeds))
    min_thread_count = min(arguments.jobs, int(MIN_THREADS_AT_FULL_SCALE * arguments.scale))
    thread_count = max(1, spare_thread_count, min_thread_count)
    executor = ThreadPoolExecutor(arguments.jobs // thread_count)
    try:
        # The slow cases start first, so that no core is idle at the end.
        futures = {
            task: {
                name: [
                    executor.submit(run_seed, task, variant, seed, thread_count) for seed in seeds
                ]
                for name, variant in variants.items()
            }
            for task in sorted(tasks, key=lambda task: not CASES[task.case].is_slow)
        }
        for task in tasks:
            summaries = {
                name: [run.result() for run in runs] for name, runs in futures[task].items()
            }
            yield CaseResult(task.case, task.scale, task.load, summaries)
    finally:
        executor.shutdown(cancel_futures=True)


def write_sweep_plot(results: Sequence[CaseResult], title: str, path: Path) -> None:
    sweeps: dict[str, dict[float, Sequence[Summary]]] = {}
    for result in results:
        for variant, summaries in result.summaries.items():
            if result.load is not None:
                sweeps.setdefault(f"{result.case} {variant}", {})[result.load] = summaries
    path.parent.mkdir(parents=True, exist_ok=True)
    write_load_plot(sweeps, title, path)


def run_suite(arguments: argparse.Namespace) -> None:
    title = f"Simulated, --scale {arguments.scale} --seed {arguments.seed} --runs {arguments.runs}"
    if not arguments.json:
        print(f"{title}. Each figure is that of the worst seed.")
        for name, variant in list_variants(arguments).items():
            print(f"{name}: {variant.simulator}", *variant.overrides, flush=True)
    results = []
    for result in run_tasks(list_tasks(arguments), arguments):
        results.append(result)
        lines = (
            map(json.dumps, list_json_records(result)) if arguments.json else format_targets(result)
        )
        for line in lines:
            print(line, flush=True)
    if not arguments.json:
        print(*format_overview(results), sep="\n")
    if any(result.load is not None for result in results):
        write_sweep_plot(results, title, arguments.plot)
        if not arguments.json:
            print(f"\nThe plot is in {arguments.plot}.")


def main() -> None:
    try:
        run_suite(parse_arguments())
    except (OSError, RuntimeError) as error:
        sys.exit(f"peak_bench: {error}")


if __name__ == "__main__":
    main()
