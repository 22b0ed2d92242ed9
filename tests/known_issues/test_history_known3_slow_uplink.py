"""A call keeps losing frames on a slow link that has room for it.

Fixed 80-byte frames need about 55 kbit/s, and the only link has 80 kbit/s in each direction.

Expected: from 5 s after an outage of 2 s, at least 90% of the frames arrive, which is the
simulator's rule `call_stuck`.
"""

import time
from dataclasses import replace
from pathlib import Path

import pytest
from history_support import measure_delivery, start_application
from simulator_support import run_scenario

from lab import LTE

SCENARIO_PATH = Path(__file__).with_name("call_on_slow_link.toml")
KNOWN_CHECKS = ("call_stuck", "impaired_audio", "slow_resume", "unexplained_loss")
DELAYS_MS = (25, 40, 50)
MIN_DELIVERED_RATIO = 0.9


def measure_lowest_ratio(lab, fleet, rate_mbit_s):
    bob = start_application(fleet, "bob", wired=lab.internet)
    speakers = []
    for delay_ms in DELAYS_MS:
        profile = replace(LTE, delay_ms=delay_ms, jitter_ms=4, rate_mbit_s=rate_mbit_s)
        speaker = start_application(fleet, f"alice{delay_ms}", lte=lab.add_lte(profile=profile))
        speaker.open_call(bob, speaker.name)
        speaker.start_talking(speaker.name)
        bob.start_talking(speaker.name)
        speakers.append(speaker)
    time.sleep(3)

    links = [speaker.phone.lte for speaker in speakers]
    lab.fail_links(*links)
    time.sleep(2)
    start_time = lab.restore_links(*links) + 5
    time.sleep(20)
    reports = [measure_delivery(each, bob, start_time, label=each.name) for each in speakers]
    print([round(report.delivered_ratio, 2) for report in reports])
    return min(report.delivered_ratio for report in reports)


@pytest.mark.xfail(reason="known-3")
def test_call_recovers_on_a_link_of_80_kbit_s(lab, fleet):
    assert measure_lowest_ratio(lab, fleet, rate_mbit_s=0.08) >= MIN_DELIVERED_RATIO


@pytest.fixture(scope="module")
def violated_checks():
    violations, _ = run_scenario(SCENARIO_PATH, "--runs=16")
    return {violation["check"] for violation in violations}


def test_simulated_call_violates_no_other_check(violated_checks):
    assert violated_checks <= set(KNOWN_CHECKS)


@pytest.mark.parametrize("check", KNOWN_CHECKS)
@pytest.mark.xfail(reason="known-3")
def test_simulated_call_recovers_on_a_link_of_80_kbit_s(violated_checks, check):
    assert check not in violated_checks
