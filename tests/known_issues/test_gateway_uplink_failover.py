"""A phone's only gateway has Wi-Fi and LTE, and loses the Wi-Fi that carries the phone's call.

Expected (P2): audio resumes within 300 ms, because the gateway's LTE is a working path.
"""

import time

import pytest

from lab import Nat

MAX_GAP_MS = 300
ATTEMPT_COUNT = 2


def measure_gap_ms(lab, fleet, index):
    mesh = lab.add_mesh()
    uplinks = {"wifi": lab.add_wifi(Nat.SYMMETRIC), "lte": lab.add_lte(Nat.SYMMETRIC)}
    gateway = fleet.add_phone(f"gateway{index}", mesh=mesh, **uplinks)
    caller = fleet.add_phone(f"caller{index}", mesh=mesh)
    call = caller.start_call(fleet.add_phone(f"callee{index}", wifi=lab.add_wifi(Nat.SYMMETRIC)))
    time.sleep(3)
    start_time = gateway.wifi.fail()
    call.wait_for_audio()
    gap_ms = max(stream.get_report(start_time - 0.1).gap_ms for stream in call.streams)
    call.hang_up()
    return gap_ms


@pytest.mark.xfail(reason="core11-4")
def test_call_continues_on_the_second_uplink_of_its_gateway(lab, fleet):
    gaps_ms = [measure_gap_ms(lab, fleet, index) for index in range(ATTEMPT_COUNT)]
    print(gaps_ms)
    assert min(gaps_ms) <= MAX_GAP_MS
