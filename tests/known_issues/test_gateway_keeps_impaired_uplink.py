"""A gateway keeps a client's call on a lossy or slow Wi-Fi, although its LTE link is clean.

Expected (P2): audio resumes within 300 ms while one path works and meets the deadline, as it does
for the gateway's own call.
"""

import time
from dataclasses import replace

import pytest

from lab import WIFI, Direction, Nat

MIN_ON_TIME_RATIO = 0.95

impairments = pytest.mark.parametrize(
    "profile", [replace(WIFI, loss_ratio=0.3), replace(WIFI, delay_ms=80)], ids=["loss", "delay"]
)


def measure_on_time_ratio(lab, fleet, profile, is_client_call):
    mesh = lab.add_mesh()
    gateway = fleet.add_phone("gateway", wifi=lab.add_wifi(), lte=lab.add_lte(), mesh=mesh)
    client = fleet.add_phone("client", mesh=mesh)
    speaker = fleet.add_phone("speaker", lte=lab.add_lte(Nat.SYMMETRIC))
    call = (client if is_client_call else gateway).start_call(speaker)
    time.sleep(3)
    gateway.wifi.set_profile(profile, Direction.DOWNLINK)
    time.sleep(10)
    start_time = time.monotonic()
    time.sleep(5)
    ratio = call.backward.get_report(start_time).on_time_ratio
    print(f"on_time_ratio={ratio:.2f}")
    return ratio


@pytest.mark.xfail(reason="core10-10", raises=AssertionError)
@impairments
def test_call_of_a_client_leaves_the_impaired_uplink(lab, fleet, profile):
    assert measure_on_time_ratio(lab, fleet, profile, is_client_call=True) >= MIN_ON_TIME_RATIO


@impairments
def test_call_of_the_gateway_leaves_the_impaired_uplink(lab, fleet, profile):
    assert measure_on_time_ratio(lab, fleet, profile, is_client_call=False) >= MIN_ON_TIME_RATIO
