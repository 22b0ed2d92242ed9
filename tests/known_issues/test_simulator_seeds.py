"""Simulated runs that deliver late frames, drop timely ones, or let a file overrun a thin link.

A change of packet timing changes which seeds fail.
"""

import pytest

pytestmark = pytest.mark.xfail(reason="known-1, sim-4, sim-10, sim-9")


@pytest.mark.parametrize(
    ("seed", "check"),
    [
        pytest.param(1411120, "late_frame", id="known-1"),
        pytest.param(4410445, "late_frame", id="known-1-outage"),
        pytest.param(3000047, "transfer_stuck", id="sim-4"),
        pytest.param(3000015, "unexplained_loss", id="sim-9"),
        pytest.param(3000057, "slow_resume", id="sim-10"),
    ],
)
def test_seed_passes_check(run_program, seed, check):
    result = run_program("roamlink-sim", "fuzz", f"--seeds={seed}", "--list-failures")
    assert check not in result.stdout
