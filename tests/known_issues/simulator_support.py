"""Runs a scenario of the simulator, which may violate promises."""

import json
import subprocess

from lab.sandbox import find_program


def run_scenario(path, *options):
    """Return the violations and the summary of `roamlink-sim run`."""
    command = [find_program("roamlink-sim"), "run", path, "--threads=2", "--json", *options]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    *violations, summary = map(json.loads, result.stdout.splitlines())
    assert summary["event"] == "summary"
    assert result.returncode == (1 if violations else 0), result.stderr
    return violations, summary
