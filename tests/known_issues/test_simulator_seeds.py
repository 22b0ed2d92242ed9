"""Simulated runs that drop timely frames, or let a file overrun a thin link.

A change of packet timing changes which seeds fail. The seed gate also counts these seeds.
"""

import pytest

pytestmark = pytest.mark.xfail(reason="sim-4, sim-10")


@pytest.mark.parametrize(
    ("seed", "check"),
    [
        pytest.param(3101434, "transfer_stuck", id="sim-4"),
        pytest.param(3100392, "slow_resume", id="sim-10"),
    ],
)
def test_seed_passes_check(run_program, seed, check):
    result = run_program("roamlink-sim", "fuzz", f"--seeds={seed}", "--list-failures")
    assert check not in result.stdout
