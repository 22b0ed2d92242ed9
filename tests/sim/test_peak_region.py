"""One region of the peak. The bounds are far looser than the targets."""

import pytest

from bench.sim.peak_suite import group_violations
from bench.sim.simulator_runs import run_scenario


@pytest.mark.parametrize("scenario", ["peak_tower_failure", "peak_elastic"])
def test_tower_failure_is_safe_and_leaves_calls_audible(build_directory, scenario):
    simulator = build_directory / "bin" / "roamlink-sim"
    summary = run_scenario(simulator, scenario, "--scale=0.0125", "--seed=1", "--threads=2")

    assert group_violations(summary)["safety"] == 0, summary["violations_by_check"]
    assert summary["counts"]["closed_call_ends"] == 0
    gaps = summary["audio_gap_ms"]
    assert gaps["count"] >= 30
    assert gaps["p50"] <= 60
    assert gaps["mean"] <= 200
    assert summary["on_time_ratio"] >= 0.96
    assert summary["on_time_ratio_steady"] >= 0.985
