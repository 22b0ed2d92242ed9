"""The crash of one server costs listeners of a group call more than 300 ms on an uplink with
room.

Expected: when one of three relays fails, each listener's audio resumes within 300 ms. No
network fails, and the speaker's uplink has 2.5 times the capacity that the call needs.
"""

import dataclasses
import time
from pathlib import Path

import pytest
from groups_support import open_group, start_applications
from simulator_support import run_scenario

from lab import LTE, Direction, Nat

pytestmark = pytest.mark.xfail(reason="groups-19")

PHONE_COUNT = 16
MAX_GAP_MS = 300
SCENARIO_PATH = Path(__file__).with_name("relay_crash_on_thin_uplink.toml")
MIN_ON_TIME_RATIO = 0.975


def run_call(lab, fleet, uplink_mbit_s):
    towers = [lab.add_lte(Nat.SYMMETRIC) for _ in range(4)]
    phones = [
        fleet.add_phone(f"phone{index:02}", lte=towers[index % len(towers)], start=False)
        for index in range(PHONE_COUNT)
    ]
    phones[0].lte.set_profile(dataclasses.replace(LTE, rate_mbit_s=uplink_mbit_s), Direction.UPLINK)
    speaker, *listeners = start_applications(phones)
    calls = open_group(speaker, listeners, min_bitrate=8000, max_bitrate=32000)
    time.sleep(3)
    speaker.run_request("start_talking", calls[speaker.name])

    gaps_ms = []
    for server in fleet.servers:
        time.sleep(10)
        start_time = time.monotonic()
        server.process.kill()
        time.sleep(4.5)
        gaps_ms.append(
            max(each.get_gap_ms(speaker, start_time, start_time + 4) for each in listeners)
        )
        server.start()
    print("longest gap after each crash:", gaps_ms)
    assert max(gaps_ms) <= MAX_GAP_MS, f"longest gap after each crash: {gaps_ms}"


def test_listeners_fail_over_in_time_when_a_relay_crashes(lab, fleet):
    run_call(lab, fleet, uplink_mbit_s=0.5)


@pytest.mark.parametrize("server_index", range(3))
def test_simulated_relay_crash_does_not_flood_the_uplink(server_index):
    crash = f"faults.crash={{type='server_crash', indexes=[{server_index}], start_s=11}}"
    _, summary = run_scenario(SCENARIO_PATH, "--set", crash)
    assert summary["on_time_ratio"] >= MIN_ON_TIME_RATIO
