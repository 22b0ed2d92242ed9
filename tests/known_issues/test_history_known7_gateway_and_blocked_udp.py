"""Gaps over 300 ms when the remaining path is a crew gateway or TCP.

Expected: audio resumes within 300 ms while one working path remains.
"""

import time

import pytest
from history_support import MAX_GAP_MS, measure_delivery, start_application

pytestmark = pytest.mark.xfail(reason="known-7")


def measure_gap_ms(alice, bob, apply_fault):
    alice.open_call(bob)
    alice.start_talking()
    bob.start_talking()
    time.sleep(4)
    start_time = apply_fault() - 0.2
    time.sleep(5)
    gaps_ms = [measure_delivery(*pair, start_time).gap_ms for pair in ((alice, bob), (bob, alice))]
    print(gaps_ms)
    return max(gaps_ms)


def measure_gateway_gap_ms(lab, fleet, failure_interval_s):
    mesh = lab.add_mesh()
    alice = start_application(fleet, "alice", wifi=lab.add_wifi(), lte=lab.add_lte(), mesh=mesh)
    bob = start_application(fleet, "bob", lte=lab.add_lte())
    start_application(fleet, "gateway", lte=lab.add_lte(), mesh=mesh)

    def fail_routes():
        alice.phone.wifi.fail()
        time.sleep(failure_interval_s)
        return alice.phone.lte.fail()

    return measure_gap_ms(alice, bob, fail_routes)


def test_gateway_takes_over_when_routes_fail_2_s_apart(lab, fleet):
    assert measure_gateway_gap_ms(lab, fleet, failure_interval_s=2) <= MAX_GAP_MS


def test_tcp_takes_over_when_the_only_link_blocks_udp(lab, fleet):
    alice, bob = (start_application(fleet, name, wifi=lab.add_wifi()) for name in ("alice", "bob"))
    assert measure_gap_ms(alice, bob, alice.phone.wifi.block_udp) <= MAX_GAP_MS
