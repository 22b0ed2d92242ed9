"""A new call is silent on the listener's idle downlink if no relay knows its queue's direction.

Frames take 30 ms, and an upload holds about 90 ms of queue on bob's uplink. Every server's clock
then steps, which has the effect of several minutes of possible drift.
"""

import time
from dataclasses import replace

import pytest
from calls_support import add_agent, connect_call, start_upload

from lab import LTE, Direction

pytestmark = pytest.mark.xfail(reason="core4-8", raises=AssertionError)


def test_idle_direction_is_audible(lab, fleet):
    alice = add_agent(fleet, "alice", wifi=lab.add_wifi())
    bob = add_agent(fleet, "bob", lte=lab.add_lte())
    bob.phone.lte.set_profile(replace(LTE, rate_mbit_s=4, queue_ms=400), Direction.UPLINK)
    time.sleep(2)
    start_upload(bob.phone, lab.add_host("storage", wired=lab.internet), 115)
    time.sleep(2)
    for server in fleet.servers:
        server.process.kill()
        server.clock_offset_s += 20
        server.start()
        time.sleep(2)
    connect_call(alice, bob, talk={})
    time.sleep(5)
    assert len(bob.get_events("received")) > 150
