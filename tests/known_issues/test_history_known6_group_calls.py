"""Fixed frames for six listeners miss their deadline on an uplink of 128 kbit/s.

Expected: 99% of the frames are on time, as `ChannelTest` requires with a link delay of 15 ms.
Here the delay is 20 ms, and every frame is on time if the uplink has 10 Mbit/s.
"""

import json
from pathlib import Path

import pytest

pytestmark = pytest.mark.xfail(reason="known-6")

SCENARIO_PATH = Path(__file__).with_name("group_call_on_slow_uplink.toml")
MIN_ON_TIME_RATIO = 0.99


def test_fixed_frames_fit_an_uplink_of_128_kbit_s(run_program):
    result = run_program("roamlink-sim", "run", SCENARIO_PATH, "--runs=8", "--threads=2", "--json")
    summary = json.loads(result.stdout.splitlines()[-1])
    assert summary["on_time_ratio_steady"] >= MIN_ON_TIME_RATIO
