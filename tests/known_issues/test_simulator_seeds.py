"""Simulated runs that drop timely frames, or let a file overrun a thin link.

A change of packet timing changes which runs fail, so a rare failure is tested on many.
"""

import pytest
from simulator_support import run_scenario

pytestmark = pytest.mark.xfail(reason="sim-4, sim-10", raises=AssertionError)


@pytest.mark.parametrize(
    ("seed", "run_count", "check"),
    [
        pytest.param(3101434, 50, "transfer_stuck", id="sim-4"),
        pytest.param(3100392, 1, "slow_resume", id="sim-10"),
    ],
)
def test_fuzz_scenario_passes_check(run_program, tmp_path, seed, run_count, check):
    path = tmp_path / "scenario.toml"
    generation = run_program("roamlink-sim", "fuzz", f"--seeds={seed}", "--print-scenario")
    path.write_text(generation.stdout)
    _, summary = run_scenario(path, f"--seed={seed}", f"--runs={run_count}")
    assert check not in summary["violations_by_check"]
