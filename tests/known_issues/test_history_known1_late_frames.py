"""Frames are delivered after their deadline of 110 ms.

Expected: a frame past its deadline is dropped.
"""

import time
from dataclasses import replace

import pytest
from history_support import measure_delivery, start_application

from lab import WIFI, Direction

pytestmark = pytest.mark.xfail(reason="known-1")


def measure_call(lab, fleet, directions):
    alice, bob = (start_application(fleet, name, wifi=lab.add_wifi()) for name in ("alice", "bob"))
    alice.phone.wifi.set_profile(replace(WIFI, delay_ms=120), directions)
    alice.open_call(bob)
    alice.start_talking()
    start_time = time.monotonic()
    time.sleep(20)
    print(report := measure_delivery(alice, bob, start_time))
    return report


def test_no_late_frame_on_an_asymmetric_path(lab, fleet):
    assert measure_call(lab, fleet, Direction.UPLINK).late_count == 0
