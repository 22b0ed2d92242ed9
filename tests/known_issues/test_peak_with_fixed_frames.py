"""Calls with fixed frames must lose no more audio in the simulated peak than in release 0.2.0."""

import re
from pathlib import Path

import pytest

SCENARIO_DIRECTORY = Path(__file__).parents[2] / "scenarios"


@pytest.mark.parametrize(
    ("case", "earlier_ratio"),
    [
        pytest.param("peak_tower_failure", 0.9698, marks=pytest.mark.xfail(reason="peak-1")),
        ("peak_nat_rebind", 0.9729),
    ],
)
def test_as_many_frames_are_on_time(run_program, case, earlier_ratio):
    options = ["--scale=0.025", "--seed=9001", "--runs=3", "--threads=3", "--json"]
    path = SCENARIO_DIRECTORY / f"{case}.toml"
    output = run_program("roamlink-sim", "run", path, *options, expected_status=1).stdout
    assert float(re.findall(r'"on_time_ratio":([\d.]+)', output)[-1]) >= earlier_ratio
