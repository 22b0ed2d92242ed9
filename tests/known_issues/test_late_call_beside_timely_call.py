"""A late call stays behind two slow gateways while another call meets its deadline on them."""

import time

import pytest
from calls_support import add_agent, connect_call

from lab import LinkProfile
from tests.lab.test_gateway_recovery import measure_delivered_ratio

pytestmark = pytest.mark.xfail(reason="fix14-3")


def test_late_call_finds_the_timely_crewmate(lab, fleet):
    mesh = lab.add_mesh()

    def add_gateway(name, delay_ms):
        fleet.add_phone(name, wifi=lab.add_wifi(profile=LinkProfile(delay_ms=delay_ms)), mesh=mesh)

    add_gateway("far0", 150)
    add_gateway("far1", 150)
    alice = add_agent(fleet, "alice", mesh=mesh)
    bob, carol = (add_agent(fleet, name, wired=lab.internet) for name in ("bob", "carol"))
    connect_call(alice, carol, talk={}, deadline_s=0.4)
    time.sleep(2)
    add_gateway("near", 55)
    alice_call, bob_call = connect_call(alice, bob, talk={})
    time.sleep(12)
    assert measure_delivered_ratio(alice, alice_call, bob, bob_call) >= 0.8
