"""The members of a silent group call lose their Wi-Fi, and their checks interrupt another call."""

from pathlib import Path

import pytest

pytestmark = pytest.mark.xfail(reason="storm-8")

SCENARIO_PATH = Path(__file__).parents[1] / "sim" / "cases" / "crew_move_with_silent_group.toml"


def test_emergency_call_continues_beside_silent_group_call(run_program):
    run_program("roamlink-sim", "run", SCENARIO_PATH, "--runs=4", "--threads=2", expected_status=0)
