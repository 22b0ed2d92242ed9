"""Frames are late after a move between two queued downlinks whose base delays differ.

Frames take about 120 ms before and after the move, and are correctly dropped before it. The new
link's uplink is 13 ms faster, which clears `has_symmetric_bounds_`, the guard of fix23-2.
"""

import time
from dataclasses import replace

import pytest
from calls_support import add_agent, connect_call

from lab import LTE, LinkProfile

pytestmark = pytest.mark.xfail(reason="fix26-2", raises=AssertionError, strict=False)


def test_no_frame_is_late_after_a_move(lab, fleet):
    networks = [lab.add_lte(), lab.add_lte(profile=replace(LTE, delay_ms=12))]
    alice = add_agent(fleet, "alice", lte=lab.add_lte())
    bob = add_agent(fleet, "bob", lte=networks[0])
    time.sleep(1.5)
    for network, queue_ms in zip(networks, (70, 82), strict=True):
        network.router.wan_port.downlink = LinkProfile(delay_ms=queue_ms)
        lab.sandbox.configure_ports(network.router.wan_port)
    time.sleep(0.5)
    connect_call(alice, bob, talk={})
    time.sleep(3)
    bob.phone.add_link("lte1", networks[1])
    bob.phone.lte.set_down()
    time.sleep(6)
    assert sum(frame["delay_ms"] > 110 for frame in bob.get_events("received")) == 0
