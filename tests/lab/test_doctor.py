"""`roamlink doctor` against networks whose properties the lab sets."""

from dataclasses import replace

import pytest

from lab import LTE, WIFI, Direction, Nat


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
