"""`roamlink doctor` against networks whose properties the lab sets."""

import sys
import time
from dataclasses import replace

import pytest

from lab import LTE, WIFI, Direction, Nat

DUPLICATOR = """
import socket
tap = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(3))
tap.bind(("lan", 0))
print('{"event": "ready"}', flush=True)
while True:
    frame, address = tap.recvfrom(2048)
    if address[2] == socket.PACKET_OUTGOING:
        tap.send(frame)
"""
"""Sends each packet that leaves a router's LAN interface a second time."""


def run_doctor(phone):
    process = phone.start_command("doctor")
    process.wait_for_success(60)
    return {link["name"]: link for link in process.get_events("link")}


def test_doctor_reports_the_nat_type_delay_and_mtu_of_each_link(lab, fleet):
    alice = fleet.add_phone(
        "alice",
        wired=lab.internet,
        wifi=lab.add_wifi(Nat.PORT_PRESERVING),
        lte=lab.add_lte(Nat.SYMMETRIC),
        mesh=lab.add_mesh(),
        start=False,
    )
    alice.lte.set_profile(replace(LTE, mtu=1357))
    links = run_doctor(alice)
    assert {name: (link["nat"], link["path_mtu"]) for name, link in links.items()} == {
        "eth0": ("none", 1500),
        "wlan0": ("endpoint_independent", 1500),
        "lte0": ("symmetric", 1357),
        "mesh0": ("unknown", None),
    }
    assert links["lte0"]["rtt_ms"] >= 2 * LTE.delay_ms
    assert "remedy" in links["lte0"]


def test_doctor_gives_a_remedy_for_a_dead_link(lab, fleet):
    alice = fleet.add_phone("alice", wifi=lab.add_wifi(), lte=lab.add_lte())
    alice.wifi.fail()
    links = run_doctor(alice)
    assert (links["wlan0"]["reachable"], links["lte0"]["reachable"]) == (False, True)
    assert "firewall" in links["wlan0"]["remedy"]


@pytest.mark.parametrize("direction", [Direction.UPLINK, Direction.DOWNLINK])
def test_doctor_warns_of_loss_on_its_own_link_and_on_that_of_the_peer(lab, fleet, direction):
    alice, bob = (fleet.add_phone(name, wifi=lab.add_wifi()) for name in ("alice", "bob"))
    alice.wifi.set_profile(replace(WIFI, loss_ratio=0.3), direction)
    link = run_doctor(alice)["wlan0"]
    assert (link["severity"], link["path_mtu"]) == ("warning", 1500)
    assert 0.1 < link["loss_ratio"] < 0.55
    if direction is Direction.DOWNLINK:
        doctor = bob.start_command("doctor", "alice")
        doctor.wait_for_success(60)
        assert doctor.get_events("peer")[0]["severity"] == "warning"


def test_doctor_reports_no_loss_on_a_slow_link(lab, fleet):
    alice = fleet.add_phone("alice", wifi=lab.add_wifi())
    alice.wifi.set_profile(replace(WIFI, rate_mbit_s=0.064))
    link = run_doctor(alice)["wlan0"]
    assert link["loss_ratio"] < 0.2
    assert link["path_mtu"] == 1500


@pytest.mark.parametrize("fault", ["stopped_relay", "nat_rebind"])
def test_doctor_finds_a_working_relay(lab, fleet, fault):
    alice = fleet.add_phone("alice", wifi=lab.add_wifi())
    time.sleep(2)
    if fault == "nat_rebind":
        alice.wifi.network.rebind_nat()
    else:
        candidates = alice.run_command("status")["links"][0]["candidates"]
        relay = next(entry["address"] for entry in candidates if entry["kind"] == "relay")
        (server,) = (each for each in fleet.servers if relay.startswith(f"{each.wired.ipv4}:"))
        server.process.kill()
    link = run_doctor(alice)["wlan0"]
    assert link["reachable"]
    assert link["loss_ratio"] < 0.2


def test_concurrent_doctors_each_report_the_loss(lab, fleet):
    alice = fleet.add_phone("alice", wifi=lab.add_wifi())
    alice.wifi.set_profile(replace(WIFI, loss_ratio=0.3), Direction.UPLINK)
    for doctor in [alice.start_command("doctor") for _ in range(2)]:
        assert 0.1 < doctor.wait_for_event("link", timeout_s=60)["loss_ratio"] < 0.55


def test_duplicates_hide_no_loss(lab, fleet):
    wifi = lab.add_wifi()
    alice = fleet.add_phone("alice", wifi=wifi)
    alice.wifi.set_profile(replace(WIFI, loss_ratio=0.3), Direction.UPLINK)
    wifi.router.start_process(sys.executable, "-c", DUPLICATOR).wait_for_event("ready")
    assert 0.1 < run_doctor(alice)["wlan0"]["loss_ratio"] < 0.55


def test_doctor_reports_the_loss_to_a_peer_beyond_the_default_deadline(lab, fleet):
    alice, bob = (fleet.add_phone(name, wifi=lab.add_wifi()) for name in ("alice", "bob"))
    bob.wifi.set_profile(replace(WIFI, delay_ms=150))
    alice.start_command("call", "bob", "--silent").wait_for_event("call_connected")
    bob.wifi.set_profile(replace(WIFI, delay_ms=150, loss_ratio=0.25), Direction.DOWNLINK)
    peer = alice.start_command("doctor", "bob").wait_for_event("peer", timeout_s=60)
    assert 0.05 < peer["loss_ratio"] < 0.7


def test_doctor_counts_no_tcp_fallback_as_a_second_link(lab, fleet):
    alice = fleet.add_phone("alice", wifi=lab.add_wifi(), start=False)
    alice.wifi.block_udp()
    alice.start()
    doctor = alice.start_command("doctor")
    doctor.wait_for_success(60)
    assert "wlan0/tcp" in [link["name"] for link in doctor.get_events("link")]
    assert "second network" in doctor.get_events("device")[0].get("remedy", "")


@pytest.mark.parametrize("has_wifi", [False, True], ids=["relayed", "two_links"])
def test_doctor_reports_offline_peer_of_an_idle_connection(lab, fleet, has_wifi):
    links = {"wifi": lab.add_wifi()} if has_wifi else {}
    alice, bob = (
        fleet.add_phone(name, lte=lab.add_lte(Nat.SYMMETRIC), **links) for name in ("alice", "bob")
    )
    alice.start_command("call", "bob", "--silent", "--duration=1").wait_for_success(60)
    bob.process.kill()
    doctor = alice.start_command("doctor", "bob")
    assert doctor.wait_for_exit(60) == 1
    (peer,) = doctor.get_events("peer")
    assert (peer["severity"], peer["reachable"]) == ("fault", False)


@pytest.mark.parametrize("has_lte", [False, True], ids=["no_link_left", "one_link_left"])
def test_doctor_lists_no_relay_path_of_a_failed_link(lab, fleet, has_lte):
    links = {"lte": lab.add_lte(Nat.SYMMETRIC)} if has_lte else {}
    alice = fleet.add_phone("alice", wifi=lab.add_wifi(), **links)
    fleet.add_phone("bob", lte=lab.add_lte(Nat.SYMMETRIC))
    alice.start_command("call", "bob", "--silent", "--duration=1").wait_for_success(60)
    alice.wifi.fail()
    doctor = alice.start_command("doctor", "bob")
    doctor.wait_for_exit(60)
    (peer,) = doctor.get_events("peer")
    assert peer["reachable"] == has_lte
    assert "wlan0" not in [path["link"] for path in peer["paths"] if path["kind"] == "relay"]
