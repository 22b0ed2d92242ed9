"""Runs roamlink-load and pools of real servers for the registry benchmarks."""

import contextlib
import json
import subprocess
import tempfile
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

from bench.run import BUILD_DIRECTORY, SOURCE_DIRECTORY
from lab.loopback import LoopbackPool

RUN_COUNT = 3
UPDATES_ONLY = ("lookups.peers.count=0", "registry_load.probe_share=0")
NO_SERVER_FAULT = "faults.server.enabled=false"


def build_load_command(scenario: str, overrides: Sequence[str], *options: str) -> list[str]:
    path = SOURCE_DIRECTORY / "scenarios" / f"{scenario}.toml"
    program = BUILD_DIRECTORY / "bin" / "roamlink-load"
    return [str(program), "run", str(path), "--json", *options, *(f"--set={o}" for o in overrides)]


def run_load(scenario: str, overrides: Sequence[str], *options: str) -> dict[str, Any]:
    """Returns the summary. Raises if a promise was violated."""
    command = build_load_command(scenario, overrides, *options)
    output = subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout
    summary: dict[str, Any] = json.loads(output.splitlines()[-1])
    return summary


def format_latency(distribution: dict[str, float]) -> str:
    return " / ".join(f"{distribution[name]:.0f}" for name in ("p50", "p99", "max"))


@contextlib.contextmanager
def create_pool() -> Iterator[LoopbackPool]:
    """Yields a fleet of three servers that are not started yet."""
    with tempfile.TemporaryDirectory() as directory, LoopbackPool(Path(directory)) as pool:
        yield pool
