"""A phone without an uplink must be heard through a crewmate whose uplink is idle and timely."""

import time
from dataclasses import replace

from lab import LTE, Direction, LinkProfile, Nat
from tests.known_issues.calls_support import add_agent, connect_call, summarize_stream


def measure_delivered_ratio(*stream):
    start_time = time.monotonic()
    time.sleep(5.3)
    summary = summarize_stream(*stream, start_time, start_time + 5)
    return summary["delivered_count"] / summary["sent_count"]


def test_past_queue_does_not_limit_the_next_talkspurt(lab, fleet):
    mesh = lab.add_mesh()
    gateway = add_agent(fleet, "gateway", lte=lab.add_lte(Nat.SYMMETRIC), mesh=mesh)
    alice = add_agent(fleet, "alice", mesh=mesh)
    bob, carol = (add_agent(fleet, name, wired=lab.internet) for name in ("bob", "carol"))
    connect_call(gateway, carol, talk={})
    alice_call, bob_call = connect_call(alice, bob, talk={})
    time.sleep(3)
    gateway.phone.lte.set_profile(replace(LTE, delay_ms=150), Direction.UPLINK)
    time.sleep(5)
    alice.run_command("stop_talking", call=alice_call)
    gateway.phone.lte.set_profile(LTE, Direction.UPLINK)
    time.sleep(15)
    alice.run_command("start_talking", call=alice_call)
    assert measure_delivered_ratio(alice, alice_call, bob, bob_call) >= 0.975


def test_call_leaves_two_slow_gateways_for_a_timely_one(lab, fleet):
    mesh = lab.add_mesh()

    def add_gateway(name, delay_ms):
        fleet.add_phone(name, wifi=lab.add_wifi(profile=LinkProfile(delay_ms=delay_ms)), mesh=mesh)

    add_gateway("far0", 300)
    add_gateway("far1", 300)
    alice = add_agent(fleet, "alice", mesh=mesh)
    bob = add_agent(fleet, "bob", wired=lab.internet)
    time.sleep(3)
    add_gateway("near", 55)
    time.sleep(2)
    alice_call, bob_call = connect_call(alice, bob, talk={})
    time.sleep(20)
    assert measure_delivered_ratio(alice, alice_call, bob, bob_call) >= 0.8
