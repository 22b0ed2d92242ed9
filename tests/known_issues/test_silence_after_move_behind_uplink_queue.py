"""A wrongly subtracted queue keeps a call silent after the listener gets a new address.

Frames take 50 ms, and bob's uplink has 60 ms of queue. A step of every server's clock hides its
direction (core4-8). The subtraction sets `has_symmetric_bounds_`, so round trips that fit the new
address's pool delay never reach `raise_upper_bound`.
"""

import time

import pytest
from calls_support import add_agent, connect_call

from lab import LinkProfile

pytestmark = pytest.mark.xfail(reason="fix26-1", raises=AssertionError, strict=False)


def test_call_is_audible_after_an_address_change(lab, fleet):
    networks = [lab.add_lte() for _ in range(2)]
    alice = add_agent(fleet, "alice", lte=lab.add_lte())
    bob = add_agent(fleet, "bob", lte=networks[0])
    time.sleep(2)
    for network in networks:
        network.router.wan_port.uplink = LinkProfile(delay_ms=60)
        lab.sandbox.configure_ports(network.router.wan_port)
    for server in fleet.servers:
        server.process.kill()
        server.clock_offset_s += 20
        server.start()
        time.sleep(2)
    connect_call(alice, bob, talk={})
    time.sleep(2)
    move_time = bob.phone.lte.attach(networks[1])
    time.sleep(8)
    assert len(bob.get_events("received", move_time)) >= 100
