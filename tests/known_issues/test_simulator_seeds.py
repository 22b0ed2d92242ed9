"""Simulated runs that drop timely frames, deliver late ones, or let a file overrun a thin link.

A change of packet timing changes which seeds fail.
"""

import pytest

pytestmark = pytest.mark.xfail(reason="sim-4, sim-10, known-1")


@pytest.mark.parametrize(
    ("seed", "check"),
    [
        pytest.param(3101434, "transfer_stuck", id="sim-4"),
        pytest.param(3100392, "slow_resume", id="sim-10"),
        pytest.param(3100763, "late_frame", id="known-1"),
    ],
)
def test_seed_passes_check(run_program, seed, check):
    result = run_program("roamlink-sim", "fuzz", f"--seeds={seed}", "--list-failures")
    assert check not in result.stdout
