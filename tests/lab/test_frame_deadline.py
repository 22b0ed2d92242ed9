"""No frame is delivered after its deadline, and a queue in one direction silences no other."""

import os
import time
from dataclasses import replace

import pytest

from lab import LTE, WIFI, WIRED, Direction, Fleet, LinkProfile, Nat
from lab.sandbox import BUILD_DIRECTORY
from tests.known_issues.calls_support import add_agent, connect_call, start_upload
from tests.known_issues.groups_support import start_applications

DEADLINE_MS = 110
PROFILE = replace(LTE, delay_ms=30)


def reboot_servers(fleet, wall_clock_step_s=20):
    """Restart each server with another monotonic clock, and step the clock of its timestamps."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(BUILD_DIRECTORY / "tests" / "libshifted_clock.so"))
        patch.setenv("CLOCK_SHIFT_S", str(wall_clock_step_s))
        sanitizer_options = os.environ.get("ASAN_OPTIONS", "")
        patch.setenv("ASAN_OPTIONS", f"{sanitizer_options}:verify_asan_link_order=0")
        for server in fleet.servers:
            server.process.kill()
            server.clock_offset_s += 20
            server.start()
            time.sleep(2)


def start_asymmetric_call(lab, fleet, uplink_delay_ms, reference_error_s=0):
    """Return the listener. The speaker's uplink has had its delay since it came up."""
    network = lab.add_wifi()
    wan_port = network.router.wan_port
    wan_port.uplink = replace(WIFI, delay_ms=uplink_delay_ms)
    lab.sandbox.configure_ports(wan_port)
    alice = add_agent(fleet, "alice", wifi=network)
    bob = add_agent(fleet, "bob", wifi=lab.add_wifi())
    alice.run_command("start_time_reference")
    bob.run_command("start_time_reference", error_s=reference_error_s)
    connect_call(alice, bob, talk={})
    time.sleep(3)
    return bob


@pytest.mark.parametrize(("uplink_delay_ms", "is_timely"), [(110, False), (78, True)])
def test_time_references_make_the_deadline_exact(lab, fleet, uplink_delay_ms, is_timely):
    """Frames take 125 or 93 ms. With the way back of 15 ms, both look like a symmetric route."""
    frames = start_asymmetric_call(lab, fleet, uplink_delay_ms).get_events("received")
    assert not [frame for frame in frames if frame["delay_ms"] > DEADLINE_MS]
    assert (len(frames) > 100) == is_timely


@pytest.mark.parametrize("reference_error_s", [-18, 18])
def test_call_ignores_a_reference_that_contradicts_its_round_trips(lab, fleet, reference_error_s):
    assert len(start_asymmetric_call(lab, fleet, 5, reference_error_s).get_events("received")) > 100


def test_no_frame_is_late_after_a_move(lab, fleet):
    """Frames take about 120 ms on both queued downlinks, whose base delays differ."""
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


# After a step of every server, no timestamp shows the direction of the queue.
@pytest.mark.parametrize(
    "wall_clock_step_s",
    [0, pytest.param(20, marks=pytest.mark.xfail(reason="known-1", raises=AssertionError))],
)
def test_idle_direction_is_audible(lab, fleet, wall_clock_step_s):
    """Frames take 30 ms, and an upload holds about 90 ms of queue on bob's uplink."""
    alice = add_agent(fleet, "alice", wifi=lab.add_wifi())
    bob = add_agent(fleet, "bob", lte=lab.add_lte())
    bob.phone.lte.set_profile(replace(LTE, rate_mbit_s=4, queue_ms=400), Direction.UPLINK)
    time.sleep(2)
    start_upload(bob.phone, lab.add_host("storage", wired=lab.internet), 115)
    time.sleep(2)
    reboot_servers(fleet, wall_clock_step_s)
    connect_call(alice, bob, talk={})
    time.sleep(5)
    assert len(bob.get_events("received")) > 150


def test_call_is_audible_after_an_address_change(lab, fleet):
    """Frames take 50 ms, and both of bob's uplinks have 60 ms of queue."""
    networks = [lab.add_lte() for _ in range(2)]
    alice = add_agent(fleet, "alice", lte=lab.add_lte())
    bob = add_agent(fleet, "bob", lte=networks[0])
    time.sleep(2)
    for network in networks:
        network.router.wan_port.uplink = LinkProfile(delay_ms=60)
        lab.sandbox.configure_ports(network.router.wan_port)
    reboot_servers(fleet)
    connect_call(alice, bob, talk={})
    time.sleep(2)
    move_time = bob.phone.lte.attach(networks[1])
    time.sleep(8)
    assert len(bob.get_events("received", move_time)) >= 100


def start_call_behind_queue(lab, fleet):
    """Return the listener."""
    alice, bob = (
        add_agent(fleet, name, lte=lab.add_lte(profile=PROFILE)) for name in ("alice", "bob")
    )
    time.sleep(2)
    bob.phone.lte.set_profile(replace(LTE, delay_ms=PROFILE.delay_ms + 100), Direction.UPLINK)
    reboot_servers(fleet)
    connect_call(alice, bob, talk={})
    time.sleep(2)
    return bob


def test_call_is_audible_on_the_next_link(lab, fleet):
    """Bob moves from an uplink with 100 ms of queue to Wi-Fi, where frames take 60 ms."""
    bob = start_call_behind_queue(lab, fleet)
    bob.phone.add_link("wlan0", lab.add_wifi(profile=PROFILE))
    move_time = bob.phone.lte.set_down()
    time.sleep(4)
    assert len(bob.get_events("received", move_time)) >= 100


@pytest.mark.xfail(reason="switch-9", raises=AssertionError)
def test_call_continues_through_a_distant_relay(lab):
    """The listener's only near relay crashes, and the remaining path takes 82 ms."""
    fleet = Fleet(lab, 6)
    for server in fleet.servers[3:]:
        server.wired.set_profile(replace(WIRED, delay_ms=16))
    fleet.start_servers()
    speaker, listener = start_applications(
        [
            fleet.add_phone(name, start=False, lte=lab.add_lte(Nat.SYMMETRIC))
            for name in ("p0", "p1")
        ]
    )
    call = speaker.run_request("open_call", peer=listener.name)
    time.sleep(2)
    speaker.run_request("start_talking", call, frame_size=80)
    listener.wait_for_audio(speaker)
    time.sleep(2)
    fleet.servers[1].process.kill()
    start_time = time.monotonic() + 1
    time.sleep(4.3)
    assert len(listener.get_frames(speaker, start_time, start_time + 3)) >= 135
