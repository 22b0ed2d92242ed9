"""Runs roamlink-sim and returns its summary."""

import json
import subprocess
from typing import Any

from bench.run import BUILD_DIRECTORY, SOURCE_DIRECTORY

EXIT_VIOLATION = 1


def run_simulator(scenario: str, *options: str) -> dict[str, Any]:
    """A run with violations also returns its summary, which counts them."""
    command = [
        str(BUILD_DIRECTORY / "bin" / "roamlink-sim"),
        "run",
        str(SOURCE_DIRECTORY / "scenarios" / f"{scenario}.toml"),
        "--json",
        *options,
    ]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    if result.returncode not in (0, EXIT_VIOLATION) or not result.stdout:
        raise RuntimeError(f"{scenario} failed with status {result.returncode}: {result.stderr}")
    summary: dict[str, Any] = json.loads(result.stdout.splitlines()[-1])
    return summary
