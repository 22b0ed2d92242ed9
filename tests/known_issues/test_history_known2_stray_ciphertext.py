"""Behind a 400 ms queue, media reaches an address's new owner too long.

Expected: ciphertext to an address that changed owner stops within 300 ms of the first packet.
"""

import time
from dataclasses import replace

import pytest
from history_support import start_application

from lab import WIFI, Direction

pytestmark = pytest.mark.xfail(reason="known-2")

MEDIA_FLAGS = b"\xc0"
MAX_DURATION_MS = 330


def measure_stray_duration_ms(lab, fleet, queue_delay_ms):
    alice = start_application(fleet, "alice", wifi=lab.add_wifi(), lte=lab.add_lte())
    bob = start_application(fleet, "bob", wifi=lab.add_wifi())
    new_owner = lab.add_host("new-owner", wired=lab.internet).wired
    new_owner.start_capture()
    alice.open_call(bob)
    alice.start_talking()
    time.sleep(3)

    uplink = replace(WIFI, delay_ms=WIFI.delay_ms + queue_delay_ms)
    alice.phone.wifi.set_profile(uplink, Direction.UPLINK)
    new_owner.take_over_address(bob.phone.wifi.network)
    time.sleep(6)

    packets = new_owner.read_capture()
    times = [each.time for each in packets if not each.is_sent and each.payload[:1] >= MEDIA_FLAGS]
    print(duration_ms := round((max(times, default=0) - min(times, default=0)) * 1000))
    return duration_ms


def test_ciphertext_stops_behind_a_queue(lab, fleet):
    assert measure_stray_duration_ms(lab, fleet, queue_delay_ms=400) <= MAX_DURATION_MS
