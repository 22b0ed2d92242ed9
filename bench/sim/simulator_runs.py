"""Runs a scenario in roamlink-sim or roamlink-load and returns its summary."""

import json
import subprocess
from pathlib import Path
from typing import Any

from bench.run import BUILD_DIRECTORY, SOURCE_DIRECTORY

EXIT_VIOLATION = 1

Summary = dict[str, Any]


def run_scenario(program: Path, scenario: str, *options: str) -> Summary:
    """A run with violations also returns its summary, which counts them."""
    path = SOURCE_DIRECTORY / "scenarios" / f"{scenario}.toml"
    command = [str(program), "run", str(path), "--json", *options]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    summary: Summary = json.loads(result.stdout.splitlines()[-1]) if result.stdout else {}
    if result.returncode not in (0, EXIT_VIOLATION) or summary.get("event") != "summary":
        raise RuntimeError(f"{scenario} failed with status {result.returncode}: {result.stderr}")
    return summary


def run_simulator(scenario: str, *options: str) -> Summary:
    return run_scenario(BUILD_DIRECTORY / "bin" / "roamlink-sim", scenario, *options)
