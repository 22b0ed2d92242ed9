"""Frames are late on a link whose uplink has been much slower than its downlink since it came up.

Frames take 125 ms, and the way back 15 ms. That gives the timestamps of 70 ms in each direction.

Expected: no frame is delivered more than 110 ms after `send_frame`.
"""

import time
from dataclasses import replace

import pytest
from calls_support import add_agent, connect_call

from lab import WIFI

pytestmark = pytest.mark.xfail(reason="known-1")

DEADLINE_MS = 110


def test_constant_asymmetry_makes_no_frame_late(lab, fleet):
    network = lab.add_wifi()
    wan_port = network.router.wan_port
    wan_port.uplink = replace(WIFI, delay_ms=110)
    lab.sandbox.configure_ports(wan_port)
    alice = add_agent(fleet, "alice", wifi=network)
    bob = add_agent(fleet, "bob", wifi=lab.add_wifi())
    connect_call(alice, bob, talk={})
    time.sleep(3)
    assert not [frame for frame in bob.get_events("received") if frame["delay_ms"] > DEADLINE_MS]
