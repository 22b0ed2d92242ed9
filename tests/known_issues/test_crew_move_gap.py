"""A crew whose tower fails moves to links that its calls fill, and gaps exceed 300 ms."""

import re
from pathlib import Path

import pytest

pytestmark = pytest.mark.xfail(reason="known-5")

SCENARIO_PATH = Path(__file__).parents[2] / "scenarios" / "peak_tower_failure.toml"
MAX_GAP_MS = 300


def test_audio_resumes_within_300_ms(run_program):
    options = ["--scale=0.025", "--seed=9001", "--runs=3", "--threads=3", "--json"]
    output = run_program("roamlink-sim", "run", SCENARIO_PATH, *options, expected_status=1).stdout
    assert float(re.findall(r'"audio_gap_ms":{[^}]*"max":([\d.]+)', output)[-1]) <= MAX_GAP_MS
