"""The simulated tower failure at the baseline commit and now, from today's scenario file."""

import argparse
import os
import shutil
import subprocess
import sys
from pathlib import Path

from bench.run import BUILD_DIRECTORY, EXIT_SKIPPED, SOURCE_DIRECTORY
from bench.sim.peak_table import list_values, print_table
from bench.sim.simulator_runs import run_scenario, run_simulator

SCENARIO = "peak_tower_failure"
BASELINE_COMMIT = "d6c43ce"


def export_baseline() -> bytes | None:
    """Returns the sources as a tar archive, or None without git or the commit."""
    if shutil.which("git") is None:
        return None
    command = ["git", "-C", str(SOURCE_DIRECTORY), "archive", BASELINE_COMMIT]
    result = subprocess.run(command, capture_output=True, check=False)
    return result.stdout if result.returncode == 0 else None


def build_simulator(archive: bytes) -> Path:
    directory = BUILD_DIRECTORY / "baseline"
    directory.mkdir(exist_ok=True)
    subprocess.run(["tar", "--extract"], input=archive, cwd=directory, check=True)
    job_count = len(os.sched_getaffinity(0))
    for arguments in (
        ["--preset=release"],
        ["--build", "build", "--target", "roamlink-sim", "--parallel", str(job_count)],
    ):
        subprocess.run(["cmake", *arguments], cwd=directory, stdout=subprocess.DEVNULL, check=True)
    return directory / "build" / "bin" / "roamlink-sim"


def main() -> int:
    parser = argparse.ArgumentParser(
        prog="python3 -m bench.sim.baseline_bench", description=__doc__
    )
    parser.add_argument("--scale", default="0.05", help="default: 2,000 phones")
    parser.add_argument("--seed", default="1")
    arguments = parser.parse_args()
    archive = export_baseline()
    if archive is None:
        print(f"Skipped: this is not a git clone with the commit {BASELINE_COMMIT}.")
        return EXIT_SKIPPED

    options = ["--scale", arguments.scale, "--seed", arguments.seed]
    old_values = list_values(run_scenario(build_simulator(archive), SCENARIO, *options))
    new_values = list_values(run_simulator(SCENARIO, *options))
    ratios = [
        new / old if old and new is not None else None
        for old, new in zip(old_values, new_values, strict=True)
    ]
    print(f"Simulated, {SCENARIO}, {' '.join(options)}\n")
    print_table({BASELINE_COMMIT: old_values, "Now": new_values, "Ratio": ratios})
    return 0


if __name__ == "__main__":
    sys.exit(main())
