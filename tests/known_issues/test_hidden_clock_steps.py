"""Frames are late more than 1 s after a hidden clock step, although the delay did not rise with it.

A change of packet timing changes which seeds fail, so the test runs many.
"""

import pytest

pytestmark = pytest.mark.xfail(reason="clock-1", raises=AssertionError, strict=False)


def test_no_frame_is_late_beyond_the_bounds_of_a_hidden_step(run_program):
    for first_seed in range(3207001, 3207600, 100):
        seeds = f"--seeds={first_seed}..{first_seed + 99}"
        result = run_program(
            "roamlink-sim", "fuzz", "--hidden-clock-steps", seeds, "--list-failures"
        )
        assert "late_frame" not in result.stdout
