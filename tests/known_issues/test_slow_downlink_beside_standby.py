"""A listener keeps a Wi-Fi downlink that is too slow, although its standby meets the deadline.

Expected (P2): audio resumes within 300 ms while one path works and meets the deadline. A standby
gateway or a metered link takes over when no other path is in time.
"""

import time
from dataclasses import replace

import pytest

from lab import WIFI, Direction, Nat

MIN_ON_TIME_RATIO = 0.95


def delay_downlink(link):
    """With the speaker's 25 ms, frames over `link` then take 117 ms."""
    for delay_ms in range(10, 100, 10):
        link.set_profile(replace(WIFI, delay_ms=delay_ms), Direction.DOWNLINK)
        time.sleep(0.1)


def fail_downlink(link):
    link.fail(Direction.DOWNLINK)


def measure_on_time_ratio(lab, fleet, standby_kind, apply_fault):
    wifi, lte = lab.add_wifi(Nat.SYMMETRIC), lab.add_lte(Nat.SYMMETRIC)
    if standby_kind == "gateway":
        mesh = lab.add_mesh()
        fleet.add_phone("gateway", lte=lte, mesh=mesh)
        listener = fleet.add_phone("listener", wifi=wifi, mesh=mesh)
    else:
        listener = fleet.add_phone("listener", wifi=wifi, lte=lte, start=False)
        listener.start(*(["--metered=lte0"] if standby_kind == "metered" else []))
    call = listener.start_call(fleet.add_phone("speaker", lte=lab.add_lte(Nat.SYMMETRIC)))
    time.sleep(4)
    apply_fault(listener.wifi)
    time.sleep(5)
    start_time = time.monotonic()
    time.sleep(10)
    report = call.backward.get_report(start_time)
    print(f"on_time_ratio={report.on_time_ratio:.2f} gap_ms={report.gap_ms}")
    return report.on_time_ratio


@pytest.mark.xfail(reason="core10-8", raises=AssertionError)
def test_standby_gateway_replaces_a_slow_downlink(lab, fleet):
    assert measure_on_time_ratio(lab, fleet, "gateway", delay_downlink) >= MIN_ON_TIME_RATIO


def test_metered_link_replaces_a_slow_downlink(lab, fleet):
    assert measure_on_time_ratio(lab, fleet, "metered", delay_downlink) >= MIN_ON_TIME_RATIO


def test_unmetered_link_replaces_a_slow_downlink(lab, fleet):
    assert measure_on_time_ratio(lab, fleet, "unmetered", delay_downlink) >= MIN_ON_TIME_RATIO


def test_standby_gateway_replaces_a_failed_downlink(lab, fleet):
    assert measure_on_time_ratio(lab, fleet, "gateway", fail_downlink) >= MIN_ON_TIME_RATIO
