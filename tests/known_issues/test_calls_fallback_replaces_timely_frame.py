"""Fallback payloads are delivered in place of frames that arrive in time.

The active path takes 45 ms one way and the standby 60 ms. The active path's delay then rises
to 75 ms for 100 ms, every 4 s. Every frame still arrives 35 ms before its deadline, and none
is lost.

Expected: no frame has `is_fallback`.
"""

import time
from dataclasses import replace

import pytest
from calls_support import add_agent, connect_call

from lab import LTE, WIFI

pytestmark = pytest.mark.xfail(reason="calls-16")

WIFI_DELAY_MS = 5


def check_no_fallback(lab, fleet, spike_delay_ms):
    alice = add_agent(fleet, "alice", wifi=lab.add_wifi(), lte=lab.add_lte())
    bob = add_agent(fleet, "bob", wifi=lab.add_wifi(profile=replace(WIFI, delay_ms=40)))
    alice.phone.lte.set_profile(replace(LTE, delay_ms=20))
    connect_call(alice, bob, talk={"fallback_size": 20})
    time.sleep(5)
    start_time = time.monotonic()
    for _ in range(6):
        alice.phone.wifi.set_profile(replace(WIFI, delay_ms=spike_delay_ms))
        time.sleep(0.1)
        alice.phone.wifi.set_profile(WIFI)
        time.sleep(4)
    fallback_count = len(bob.get_events("received", start_time, is_fallback=True))
    assert fallback_count == 0


def test_timely_frame_is_not_replaced_by_its_fallback(lab, fleet):
    check_no_fallback(lab, fleet, spike_delay_ms=WIFI_DELAY_MS + 30)
