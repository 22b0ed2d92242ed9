"""A direct call on clean Wi-Fi copies every frame to its LTE standby.

Expected: at most 1.35 times the bytes of one SRTP stream.
"""

from pathlib import Path

import pytest
from simulator_support import run_scenario

SCENARIO_PATH = Path(__file__).resolve().parents[2] / "scenarios" / "clean_wifi_failure.toml"


@pytest.mark.xfail(reason="switch-4", raises=AssertionError)
def test_direct_call_with_an_idle_standby_keeps_the_byte_limit():
    _, summary = run_scenario(SCENARIO_PATH, "--scale=0.2")
    assert summary["air_byte_ratio_steady"] <= 1.35
