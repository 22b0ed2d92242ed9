"""Runs the benchmarks under bench/, one at a time. See docs/development.md."""

import argparse
import os
import shlex
import subprocess
import sys
from pathlib import Path

BENCH_DIRECTORY = Path(__file__).resolve().parent
SOURCE_DIRECTORY = BENCH_DIRECTORY.parent
BUILD_DIRECTORY = Path(os.environ.get("ROAMLINK_BUILD_DIR", SOURCE_DIRECTORY / "build")).resolve()
# The exit status of a benchmark that does not fit this machine, as in Automake.
EXIT_SKIPPED = 77


def list_commands(module: str) -> list[list[str]]:
    """Returns the command line of each benchmark in bench/`module`."""
    programs = sorted((BUILD_DIRECTORY / "bench" / module).glob("*_bench"))
    scripts = sorted((BENCH_DIRECTORY / module).glob("*_bench.py"))
    return [[str(program)] for program in programs] + [
        [sys.executable, "-m", f"bench.{module}.{script.stem}"] for script in scripts
    ]


def main() -> int:
    available_modules = sorted(
        path.name for path in BENCH_DIRECTORY.iterdir() if list_commands(path.name)
    )
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("modules", nargs="*", metavar="MODULE", help="default: all")
    modules = parser.parse_args().modules or available_modules
    if unknown_modules := set(modules) - set(available_modules):
        parser.error(f"no benchmark in {sorted(unknown_modules)}; choose from {available_modules}")

    outcomes = {}
    for command in (command for module in modules for command in list_commands(module)):
        print(f"\n=== {shlex.join(command)}", flush=True)
        status = subprocess.run(command, cwd=SOURCE_DIRECTORY, check=False).returncode
        outcomes[command[-1]] = {0: "completed", EXIT_SKIPPED: "skipped"}.get(status, "failed")
    print()
    for name, outcome in outcomes.items():
        print(f"{outcome:10} {Path(name).name}")
    return int("failed" in outcomes.values())


if __name__ == "__main__":
    sys.exit(main())
