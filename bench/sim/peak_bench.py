"""Runs the peak suite in the simulator on fresh seeds, and prints each figure beside its target."""

import argparse
import json
import os
import random
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

from bench.run import BUILD_DIRECTORY, RESULTS_DIRECTORY
from bench.sim.load_plot import write_load_plot
from bench.sim.peak_suite import CASES, SWEPT_CASES, SWEPT_LOADS
from bench.sim.peak_table import VIOLATION_ROWS, Row, format_value
from bench.sim.simulator_runs import Summary, run_scenario

# The figures that every case prints, by heading.
COLUMNS = {
    "talking": Row("audio_gap_talking_ms", "count"),
    "gap p99": Row("audio_gap_talking_ms", "p99"),
    "gap max": Row("audio_gap_talking_ms", "max"),
    "start p99": Row("audio_gap_starting_ms", "p99"),
    "start max": Row("audio_gap_starting_ms", "max"),
    "span p99": Row("impaired_span_talking_ms", "p99"),
    "lost p99": Row("lost_frame_count", "p99"),
    "on time": Row("on_time_ratio"),
    "frame": Row("mean_frame_size"),
    "air": Row("air_byte_ratio"),
}
NAME_WIDTH = 26
COLUMN_WIDTH = 13


class Task(NamedTuple):
    case: str
    load: float | None = None
    """Replaces the case's own `shared_voice_load`."""

    def get_targets(self) -> tuple[Row, ...]:
        return CASES[self.case] if self.load is None else ()


def parse_case(text: str) -> str:
    name = text if text.startswith("peak_") else f"peak_{text}"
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
    add("--scale", default="0.0125", help="default: one region of 500 phones")
    add("--seed", type=int, default=random.randrange(10**6), help="the first; default: random")
    add("--runs", type=parse_count, default=1, help="consecutive seeds whose samples are pooled")
    add("--set", action="append", default=[], metavar="KEY=VALUE", help="overrides a scenario key")
    add("--simulator", type=Path, default=BUILD_DIRECTORY / "bin" / "roamlink-sim", metavar="FILE")
    add("--jobs", type=parse_count, default=len(os.sched_getaffinity(0)), help="threads in all")
    add("--sweep", action=argparse.BooleanOptionalAction, help="also run and plot other loads")
    add("--loads", type=float, nargs="+", default=SWEPT_LOADS, help="the loads of the sweep")
    add("--plot", type=Path, default=RESULTS_DIRECTORY / "peak_load.png", metavar="FILE")
    add("--json", action="store_true", help="print each run's summary and targets as one line")
    return parser.parse_args()


def list_tasks(arguments: argparse.Namespace) -> list[Task]:
    tasks = [Task(case) for case in arguments.cases or CASES]
    if arguments.sweep or (arguments.sweep is None and not arguments.cases):
        swept_cases = arguments.cases or SWEPT_CASES
        tasks += [Task(case, load) for case in swept_cases for load in arguments.loads]
    return tasks


def run_tasks(tasks: Sequence[Task], arguments: argparse.Namespace) -> Iterator[Summary]:
    """Yields the summaries in the order of `tasks`."""
    thread_count = min(arguments.jobs, max(arguments.runs, arguments.jobs // len(tasks)))

    def run_task(task: Task) -> Summary:
        overrides = list(arguments.set)
        if task.load is not None:
            overrides += [f"links.{link}.shared_voice_load={task.load}" for link in ("lte", "wifi")]
        return run_scenario(
            arguments.simulator,
            task.case,
            *(f"--{name}={getattr(arguments, name)}" for name in ("scale", "seed", "runs")),
            f"--threads={thread_count}",
            *(f"--set={override}" for override in overrides),
        )

    with ThreadPoolExecutor(arguments.jobs // thread_count) as executor:
        yield from executor.map(run_task, tasks)


def format_figure(row: Row, summary: Summary) -> str:
    value = row.get_value(summary)
    if not row.target:
        return format_value(value)
    return f"{format_value(value)}{'!' if row.is_missed(value) else '/'}{row.target.split()[1]}"


def format_line(name: str, cells: Sequence[str]) -> str:
    return name.ljust(NAME_WIDTH) + "".join(cell.rjust(COLUMN_WIDTH) for cell in cells)


def print_figures(task: Task, summary: Summary) -> None:
    targets = {row.get_name(): row for row in task.get_targets()}
    cells = [format_figure(targets.pop(row.get_name(), row), summary) for row in COLUMNS.values()]
    print(format_line(task.case if task.load is None else f"{task.case} {task.load}", cells))
    others = [f"{name} {format_figure(row, summary)}" for name, row in targets.items()]
    others += [f"{check} {count}!0" for check, count in summary["violations_by_check"].items()]
    if others:
        print(f"    {'; '.join(others)}", flush=True)


def format_json(task: Task, summary: Summary) -> str:
    targets = {
        row.get_name(): {"target": row.target, "value": value, "is_missed": row.is_missed(value)}
        for row in (*task.get_targets(), *VIOLATION_ROWS)
        for value in [row.get_value(summary)]
        if row.target
    }
    return json.dumps(summary | {"load": task.load, "targets": targets})


def main() -> None:
    arguments = parse_arguments()
    title = f"Simulated, --scale {arguments.scale} --seed {arguments.seed} --runs {arguments.runs}"
    title += "".join(f" --set {override}" for override in arguments.set)
    if not arguments.json:
        print(f"{title}\nVALUE/TARGET is met, VALUE!TARGET is missed. Times are in ms.\n")
        print(format_line("case", list(COLUMNS)), flush=True)

    tasks = list_tasks(arguments)
    sweeps: dict[str, dict[float, Summary]] = {}
    for task, summary in zip(tasks, run_tasks(tasks, arguments), strict=True):
        if arguments.json:
            print(format_json(task, summary), flush=True)
        else:
            print_figures(task, summary)
        if task.load is not None:
            sweeps.setdefault(task.case, {})[task.load] = summary
    if sweeps:
        arguments.plot.parent.mkdir(parents=True, exist_ok=True)
        write_load_plot(sweeps, title, arguments.plot)
        if not arguments.json:
            print(f"\nThe plot is in {arguments.plot}.")


if __name__ == "__main__":
    main()
