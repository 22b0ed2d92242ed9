"""Phones that reach the pool, or each other, only through a crewmate."""

import dataclasses
import os
import time

import pytest

from lab import LTE, Fleet, Nat, wait_until

FILE_SIZE = 600_000


def get_link_names(phone):
    return {link["name"] for link in phone.run_command("status")["links"]}


def isolate_on_mesh(first, second):
    """Makes two phones deaf to each other, as if they were out of radio range."""
    for phone, other in ((first, second), (second, first)):
        phone.run_script(
            "nft add table inet range;"
            "nft add chain inet range input '{ type filter hook input priority 0; }';"
            f"nft add rule inet range input ip saddr {other.mesh.ipv4} drop;"
            "nft add rule inet range input iifname mesh0 meta nfproto ipv6 drop"
        )


def assert_file_arrives(sender, receiver, source_path):
    sender.start_transfer(receiver, source_path).wait_for_success()
    assert (receiver.receive_directory / source_path.name).read_bytes() == source_path.read_bytes()


@pytest.fixture
def source_path(tmp_path):
    path = tmp_path / "map.bin"
    path.write_bytes(os.urandom(FILE_SIZE))
    return path


def test_phone_with_no_uplink_registers_calls_and_transfers(lab, fleet, source_path):
    mesh = lab.add_mesh()
    fleet.add_phone("carol", lte=lab.add_lte(Nat.SYMMETRIC), mesh=mesh)
    alice = fleet.add_phone("alice", mesh=mesh)
    dave = fleet.add_phone("dave", mesh=mesh)
    bob = fleet.add_phone("bob", lte=lab.add_lte(Nat.SYMMETRIC))
    assert bob.run_command("lookup", "alice")["candidates"]
    assert alice.run_command("lookup", "bob")["candidates"]

    calls = [alice.start_call(bob), bob.start_call(dave)]
    assert_file_arrives(alice, bob, source_path)
    assert_file_arrives(bob, dave, source_path)
    for call in calls:
        call.wait_for_audio()
        assert call.get_violations() == {}
    alice.wait_for_path(bob, link="via-carol", role="active")


@pytest.mark.parametrize("local_kind", ["mesh", "wifi"])
def test_standby_gateway_carries_the_call_when_the_last_uplink_dies(lab, fleet, local_kind):
    if local_kind == "mesh":
        mesh = lab.add_mesh()
        fleet.add_phone("carol", wifi=lab.add_wifi(), mesh=mesh)
        alice = fleet.add_phone("alice", lte=lab.add_lte(), mesh=mesh)
        fail_uplink = alice.lte.fail
    else:
        wifi = lab.add_wifi()
        fleet.add_phone("carol", wifi=wifi, lte=lab.add_lte())
        alice = fleet.add_phone("alice", wifi=wifi)
        fail_uplink = wifi.fail_backhaul
    bob = fleet.add_phone("bob", wifi=lab.add_wifi())
    call = alice.start_call(bob)
    alice.wait_for_path(bob, link="via-carol", role="standby")
    time.sleep(1)

    failure_time = fail_uplink()
    time.sleep(2)
    call.wait_for_audio()

    print("gaps in ms:", [stream.get_report(failure_time).gap_ms for stream in call.streams])
    assert call.get_violations() == {}
    assert alice.get_peer_status(bob)["handshake_count"] == 1
    alice.wait_for_path(bob, link="via-carol", role="active")


@pytest.mark.parametrize("fault", ["crash", "uplink"])
def test_failed_gateway_is_replaced(lab, fleet, fault):
    mesh = lab.add_mesh()
    carol = fleet.add_phone("carol", lte=lab.add_lte(), mesh=mesh)
    alice = fleet.add_phone("alice", mesh=mesh)
    fleet.add_phone("dave", wifi=lab.add_wifi(), mesh=mesh)
    bob = fleet.add_phone("bob", wifi=lab.add_wifi())
    call = alice.start_call(bob)
    alice.wait_for_path(bob, link="via-carol", role="active")

    failure_time = time.monotonic()
    carol.process.kill() if fault == "crash" else carol.lte.fail()
    alice.wait_for_path(bob, link="via-dave", role="active")
    call.wait_for_audio()

    print("gaps in ms:", [stream.get_report(failure_time).gap_ms for stream in call.streams])
    assert call.get_violations() == {}
    assert alice.get_peer_status(bob)["handshake_count"] == 1


def test_phones_that_cannot_hear_each_other_connect_through_a_third(lab, source_path):
    fleet = Fleet(lab)  # Its servers never start.
    mesh = lab.add_mesh()
    alice, bob, carol = (
        fleet.add_phone(name, mesh=mesh, start=False) for name in ("alice", "bob", "carol")
    )
    isolate_on_mesh(alice, bob)
    for phone in (alice, bob, carol):
        phone.start(wait_for="ready")

    call = alice.start_call(bob)
    assert_file_arrives(bob, alice, source_path)
    call.wait_for_audio()
    assert call.get_violations() == {}
    alice.wait_for_path(bob, link="via-crew", role="active")


def test_call_continues_through_a_third_when_two_phones_move_apart(lab):
    fleet = Fleet(lab)
    mesh = lab.add_mesh()
    alice, bob, carol = (
        fleet.add_phone(name, mesh=mesh, start=False) for name in ("alice", "bob", "carol")
    )
    for phone in (alice, bob, carol):
        phone.start(wait_for="ready")
    call = alice.start_call(bob)
    call.wait_for_audio()

    failure_time = time.monotonic()
    isolate_on_mesh(alice, bob)
    alice.wait_for_path(bob, link="via-crew", role="active")
    call.wait_for_audio()

    print("gaps in ms:", [stream.get_report(failure_time).gap_ms for stream in call.streams])
    assert call.get_violations() == {}
    assert alice.get_peer_status(bob)["handshake_count"] == 1


def test_metered_gateway_carries_voice_but_no_file(lab, fleet, source_path):
    mesh = lab.add_mesh()
    carol = fleet.add_phone("carol", lte=lab.add_lte(), mesh=mesh, start=False)
    carol.start("--metered=lte0")
    alice = fleet.add_phone("alice", mesh=mesh)
    bob = fleet.add_phone("bob", wifi=lab.add_wifi())
    call = alice.start_call(bob)
    transfers = [alice.start_transfer(bob, source_path), bob.start_transfer(alice, source_path)]
    time.sleep(3)
    call.wait_for_audio()
    assert all(transfer.is_running for transfer in transfers)
    counters = carol.lte.get_counters()
    assert counters.sent_bytes + counters.received_bytes < FILE_SIZE / 2

    alice.add_link("wlan0", lab.add_wifi())
    for transfer in transfers:
        transfer.wait_for_success()


def test_gateway_can_be_turned_off(lab, fleet):
    mesh = lab.add_mesh()
    carol = fleet.add_phone("carol", lte=lab.add_lte(), mesh=mesh, start=False)
    carol.start("--no-gateway")
    alice = fleet.add_phone("alice", mesh=mesh, start=False)
    alice.start(wait_for="ready")
    time.sleep(2)
    assert get_link_names(alice) == {"mesh0"}

    fleet.add_phone("dave", lte=lab.add_lte(), mesh=mesh)
    wait_until(lambda: "via-dave" in get_link_names(alice), "a gateway that arrives later")


def test_gateway_keeps_to_its_rate_limit(lab, fleet, tmp_path):
    mesh = lab.add_mesh()
    carol = fleet.add_phone("carol", lte=lab.add_lte(), mesh=mesh, start=False)
    carol.start("--gateway-rate=1000000")
    alice = fleet.add_phone("alice", mesh=mesh)
    bob = fleet.add_phone("bob", wifi=lab.add_wifi())
    path = tmp_path / "map.bin"
    path.write_bytes(os.urandom(200_000))

    start_time = time.monotonic()
    assert_file_arrives(alice, bob, path)
    duration_s = time.monotonic() - start_time
    print("duration in s:", duration_s)
    assert 8 * 200_000 / duration_s <= 1_000_000


def test_gateway_puts_its_own_voice_first(lab, fleet):
    mesh = lab.add_mesh()
    carol = fleet.add_phone("carol", lte=lab.add_lte(), mesh=mesh)
    crew = [fleet.add_phone(f"crew{index}", mesh=mesh) for index in range(3)]
    remotes = [fleet.add_phone(f"remote{index}", wifi=lab.add_wifi()) for index in range(4)]
    calls = [
        caller.start_call(callee, is_talking=False)
        for caller, callee in zip([carol, *crew], remotes, strict=True)
    ]
    # Four voice streams need about 280 kbit/s.
    carol.lte.set_profile(dataclasses.replace(LTE, rate_mbit_s=0.2))
    for call in calls:
        call.forward.sender.start_talking()
    time.sleep(3)

    start_time = time.monotonic()
    time.sleep(6)
    ratios = [call.forward.get_report(start_time, start_time + 5).on_time_ratio for call in calls]
    print("on-time ratios:", ratios)
    assert ratios[0] > max(ratios[1:])


def test_revocation_spreads_over_a_mesh_to_phones_with_no_uplink(lab, fleet):
    mesh = lab.add_mesh()
    carol = fleet.add_phone("carol", lte=lab.add_lte(), mesh=mesh, start=False)
    alice, bob, lost = (
        fleet.add_phone(name, mesh=mesh, start=False) for name in ("alice", "bob", "lost")
    )
    isolate_on_mesh(carol, alice)
    carol.start("--no-gateway")
    for phone in (alice, bob, lost):
        phone.start(wait_for="ready")
    call = alice.start_call(lost)
    carol.start_call(bob, is_talking=False)  # A phone with a session hears of a new map within 4 s.

    fleet.run_command("revoke", "lost")
    assert call.process.wait_for_event("call_closed")["reason"] == "revoked"
