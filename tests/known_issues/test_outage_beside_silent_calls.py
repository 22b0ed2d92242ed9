"""After a dispatcher's outage, the searches of its silent peers fill its downlink."""

from pathlib import Path

import pytest
from simulator_support import run_scenario

pytestmark = pytest.mark.xfail(reason="load9-4")

SCENARIO_PATH = Path(__file__).with_name("outage_beside_silent_calls.toml")
MAX_GAP_MS = 1000


def test_talking_calls_resume_within_a_second():
    _, summary = run_scenario(SCENARIO_PATH)
    assert summary["audio_gap_any_class_ms"]["max"] <= MAX_GAP_MS
