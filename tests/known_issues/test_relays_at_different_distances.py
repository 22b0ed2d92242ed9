"""Frames are late when the two directions of a call use relays at different distances."""

from pathlib import Path

import pytest

pytestmark = pytest.mark.xfail(reason="checks-4")

SCENARIO_PATH = Path(__file__).with_name("relays_at_different_distances.toml")


def test_no_frame_is_late(run_program):
    run_program("roamlink-sim", "run", SCENARIO_PATH, "--runs=600", "--threads=2")
