"""Runs the benchmarks under bench/, one at a time. See docs/development.md."""

import argparse
import os
import shlex
import subprocess
import sys
import time
from pathlib import Path

BENCH_DIRECTORY = Path(__file__).resolve().parent
SOURCE_DIRECTORY = BENCH_DIRECTORY.parent
BUILD_DIRECTORY = Path(os.environ.get("ROAMLINK_BUILD_DIR", SOURCE_DIRECTORY / "build")).resolve()
RESULTS_DIRECTORY = BUILD_DIRECTORY / "bench-results"
# The exit status of a benchmark that does not fit this machine, as in Automake.
EXIT_SKIPPED = 77
# These measure the peak, so their figures come before the others.
FIRST_MODULES = ("load", "sim")


def list_commands(module: str) -> dict[str, list[str]]:
    """Returns the command line of each benchmark in bench/`module`, by its name."""
    programs = sorted((BUILD_DIRECTORY / "bench" / module).glob("*_bench"))
    scripts = sorted((BENCH_DIRECTORY / module).glob("*_bench.py"))
    return {f"{module}.{program.name}": [str(program)] for program in programs} | {
        f"{module}.{script.stem}": [sys.executable, "-u", "-m", f"bench.{module}.{script.stem}"]
        for script in scripts
    }


def run_benchmark(name: str, command: list[str]) -> str:
    """Prints the benchmark's output, saves it in RESULTS_DIRECTORY, and returns the outcome."""
    header = (
        f"=== {shlex.join(command)}\n"
        f"{len(os.sched_getaffinity(0))} cores, load average {os.getloadavg()[0]:.1f}\n\n"
    )
    print(f"\n{header}", end="", flush=True)
    with (
        (RESULTS_DIRECTORY / f"{name}.txt").open("w") as output_file,
        subprocess.Popen(
            command, cwd=SOURCE_DIRECTORY, stdout=subprocess.PIPE, text=True
        ) as process,
    ):
        output_file.write(header)
        for line in process.stdout or ():
            print(line, end="", flush=True)
            output_file.write(line)
    return {0: "completed", EXIT_SKIPPED: "skipped"}.get(process.returncode, "failed")


def main() -> int:
    available_modules = sorted(
        (path.name for path in BENCH_DIRECTORY.iterdir() if list_commands(path.name)),
        key=lambda module: (module not in FIRST_MODULES, module),
    )
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("modules", nargs="*", metavar="MODULE", help="default: all")
    modules = parser.parse_args().modules or available_modules
    if unknown_modules := set(modules) - set(available_modules):
        parser.error(f"no benchmark in {sorted(unknown_modules)}; choose from {available_modules}")

    RESULTS_DIRECTORY.mkdir(parents=True, exist_ok=True)
    outcomes = []
    for module in modules:
        for name, command in list_commands(module).items():
            start_time = time.monotonic()
            outcomes.append((run_benchmark(name, command), time.monotonic() - start_time, name))
    print()
    for outcome, duration_s, name in outcomes:
        print(f"{outcome:10}{duration_s:6.0f} s  {name}")
    print(f"\nThe outputs and plots are in {RESULTS_DIRECTORY}.")
    return int(any(outcome == "failed" for outcome, _, _ in outcomes))


if __name__ == "__main__":
    sys.exit(main())
