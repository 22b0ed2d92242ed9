"""Calls with fixed frames must lose no more audio in the simulated peak than in release 0.2.0."""

from pathlib import Path

import pytest

from tests.known_issues.simulator_support import run_scenario

SCENARIO_DIRECTORY = Path(__file__).parents[2] / "scenarios"


@pytest.mark.parametrize(
    ("case", "earlier_ratio"),
    [("peak_tower_failure", 0.9698), ("peak_nat_rebind", 0.9729)],
)
def test_as_many_frames_are_on_time(case, earlier_ratio):
    path = SCENARIO_DIRECTORY / f"{case}.toml"
    _, summary = run_scenario(path, "--scale=0.025", "--seed=9001", "--runs=3")
    assert summary["on_time_ratio"] >= earlier_ratio
