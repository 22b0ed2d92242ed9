"""Phones that reach the pool, or each other, only through a crewmate."""

import dataclasses
import os
import time

import pytest
from call_checks import assert_call_continues, print_gaps
from network_checks import (
    assert_call_and_files_continue,
    assert_file_arrives,
    get_link_names,
    run_transfer,
)

from lab import LTE, Fleet, LinkProfile, Nat, wait_until

FILE_SIZE = 600_000

ALLOW_FILES = "--gateway-cellular-files"


def get_links_by_role(phone, peer):
    """Return the link of the active path, and that of a standby on another link if one exists."""
    paths = [path for path in phone.get_peer_status(peer)["paths"] if path["role"] != "other"]
    links = list(dict.fromkeys(path["link"] for path in paths))
    return dict(zip(["active", "standby"], links, strict=False))


def isolate_on_mesh(first, second):
    """Makes two phones deaf to each other, as if they were out of radio range."""
    for phone, other in ((first, second), (second, first)):
        phone.run_script(
            "nft add table inet range;"
            "nft add chain inet range input '{ type filter hook input priority 0; }';"
            f"nft add rule inet range input ip saddr {other.mesh.ipv4} drop;"
            "nft add rule inet range input iifname mesh0 meta nfproto ipv6 drop"
        )


@pytest.fixture
def source_path(tmp_path):
    path = tmp_path / "map.bin"
    path.write_bytes(os.urandom(FILE_SIZE))
    return path


def test_phone_with_no_uplink_registers_calls_and_transfers(lab, fleet):
    mesh = lab.add_mesh()
    fleet.add_phone("carol", lte=lab.add_lte(Nat.SYMMETRIC), mesh=mesh, start=False).start(
        ALLOW_FILES
    )
    alice = fleet.add_phone("alice", mesh=mesh)
    dave = fleet.add_phone("dave", mesh=mesh)
    bob = fleet.add_phone("bob", lte=lab.add_lte(Nat.SYMMETRIC))
    assert bob.run_command("lookup", "alice")["candidates"]
    assert alice.run_command("lookup", "bob")["candidates"]

    calls = [alice.start_call(bob), bob.start_call(dave)]
    assert_file_arrives(alice, bob, FILE_SIZE)
    assert_file_arrives(bob, dave, FILE_SIZE)
    for call in calls:
        call.wait_for_audio()
        assert call.get_violations() == {}
    alice.wait_for_path(bob, link="via-carol", role="active")


@pytest.mark.parametrize("local_kind", ["mesh", "wifi", "ipv6_wifi"])
def test_standby_gateway_carries_the_call_when_the_last_uplink_dies(lab, fleet, local_kind):
    if local_kind == "mesh":
        mesh = lab.add_mesh()
        fleet.add_phone("carol", wifi=lab.add_wifi(), mesh=mesh)
        alice = fleet.add_phone("alice", lte=lab.add_lte(), mesh=mesh)
        fail_uplink = alice.lte.fail
    elif local_kind == "ipv6_wifi":
        # It has no route to the IPv4 servers, so only the tunnel to carol can use it.
        wifi = lab.add_wifi(ipv4=False, ipv6=True)
        fleet.add_phone("carol", wifi=wifi, lte=lab.add_lte(), start=False).start(ALLOW_FILES)
        alice = fleet.add_phone("alice", wifi=wifi, lte=lab.add_lte())
        fail_uplink = alice.lte.fail
    else:
        wifi = lab.add_wifi()
        fleet.add_phone("carol", wifi=wifi, lte=lab.add_lte(), start=False).start(ALLOW_FILES)
        alice = fleet.add_phone("alice", wifi=wifi)
        fail_uplink = wifi.fail_backhaul
    bob = fleet.add_phone("bob", wifi=lab.add_wifi())
    call = alice.start_call(bob)
    alice.wait_for_path(bob, link="via-carol", role="standby")
    time.sleep(1)

    failure_time = fail_uplink()
    time.sleep(2)
    assert_call_continues(call)
    print_gaps(call, failure_time)
    assert_call_and_files_continue(call)
    alice.wait_for_path(bob, link="via-carol", role="active")


@pytest.mark.parametrize(("own_delay_ms", "shares_tower"), [(120, True), (120, False), (15, False)])
def test_call_uses_the_fast_crewmate_beside_a_slow_wifi(lab, fleet, own_delay_ms, shares_tower):
    mesh, tower = lab.add_mesh(), lab.add_lte()

    def add_phone(name, kind, network, delay_ms, **networks):
        phone = fleet.add_phone(name, start=False, **{kind: network}, **networks)
        getattr(phone, kind).set_profile(LinkProfile(delay_ms=delay_ms))
        phone.start()
        return phone

    add_phone("carol", "wifi", lab.add_wifi(), 55, mesh=mesh)
    add_phone("dave", "lte", tower if shares_tower else lab.add_lte(), 15, mesh=mesh)
    alice = add_phone("alice", "lte", tower, own_delay_ms, mesh=mesh)
    bob = add_phone("bob", "lte", lab.add_lte(), 45)
    call = alice.start_call(bob)
    wait_until(lambda: "via-dave" in get_link_names(alice), "the fast gateway")
    time.sleep(2)
    failure_time = alice.lte.fail()
    time.sleep(2)
    alice.wait_for_path(bob, link="via-dave", role="active")
    call.wait_for_audio()
    print_gaps(call, failure_time)


def test_member_of_a_crew_of_seven_keeps_its_call_when_its_tower_fails(lab, fleet):
    mesh = lab.add_mesh()
    crew = [
        fleet.add_phone(f"crew{index}", lte=lab.add_lte(), mesh=mesh, wifi=wifi)
        for index, wifi in enumerate([lab.add_wifi(), *[None] * 5])
    ]
    alice = fleet.add_phone("alice", lte=lab.add_lte(), mesh=mesh)
    bob = fleet.add_phone("bob", wired=lab.internet)
    for phone in crew:
        alice.start_call(phone, is_talking=False)
    call = alice.start_call(bob)
    alice.wait_for_path(bob, link="via-crew0", role="standby")
    time.sleep(1)

    with run_transfer(alice, bob):
        failure_time = lab.fail_links(*(phone.lte for phone in (alice, *crew)))
        assert_call_continues(call)
        print_gaps(call, failure_time)
    alice.wait_for_path(bob, link="via-crew0", role="active")


def test_only_gateway_is_replaced_by_one_that_arrives_later(lab, fleet):
    mesh = lab.add_mesh()
    carol = fleet.add_phone("carol", lte=lab.add_lte(), mesh=mesh)
    alice = fleet.add_phone("alice", mesh=mesh)
    bob = fleet.add_phone("bob", wifi=lab.add_wifi())
    call = alice.start_call(bob)
    carol.process.kill()
    fleet.add_phone("dave", wifi=lab.add_wifi(), mesh=mesh)
    alice.wait_for_path(bob, link="via-dave", role="active")
    assert_call_continues(call)


@pytest.mark.parametrize("fault", ["crash", "uplink"])
def test_second_gateway_takes_over(lab, fleet, fault):
    mesh = lab.add_mesh()
    carol = fleet.add_phone("carol", lte=lab.add_lte(), mesh=mesh, start=False)
    carol.start(ALLOW_FILES)
    alice = fleet.add_phone("alice", mesh=mesh)
    dave = fleet.add_phone("dave", lte=lab.add_lte(), mesh=mesh, start=False)
    dave.start(ALLOW_FILES)
    bob = fleet.add_phone("bob", wifi=lab.add_wifi())
    call = alice.start_call(bob)
    phones = {"via-carol": carol, "via-dave": dave}
    wait_until(lambda: set(get_links_by_role(alice, bob).values()) == set(phones), "two gateways")
    time.sleep(1)
    gateway = phones.pop(get_links_by_role(alice, bob)["active"])

    failure_time = time.monotonic()
    gateway.process.kill() if fault == "crash" else gateway.lte.fail()
    alice.wait_for_path(bob, link=next(iter(phones)), role="active")
    assert_call_continues(call)
    print_gaps(call, failure_time)
    assert_call_and_files_continue(call)


def test_phones_that_cannot_hear_each_other_connect_through_a_third(lab):
    fleet = Fleet(lab)  # Its servers never start.
    mesh = lab.add_mesh()
    alice, bob, carol = (
        fleet.add_phone(name, mesh=mesh, start=False) for name in ("alice", "bob", "carol")
    )
    isolate_on_mesh(alice, bob)
    for phone in (alice, bob, carol):
        phone.start(wait_for="ready")

    call = alice.start_call(bob)
    assert_file_arrives(bob, alice, FILE_SIZE)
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
    assert_call_continues(call)
    print_gaps(call, failure_time)
    assert_call_and_files_continue(call)


def test_file_crosses_a_third_phone_whose_uplink_carries_no_files(lab, fleet):
    mesh = lab.add_mesh()
    fleet.add_phone("carol", mesh=mesh, lte=lab.add_lte())
    alice, bob = (fleet.add_phone(name, mesh=mesh, start=False) for name in ("alice", "bob"))
    isolate_on_mesh(alice, bob)
    for phone in (alice, bob):
        phone.start()
    assert_file_arrives(alice, bob, FILE_SIZE)


def test_call_continues_through_a_third_phone_whose_uplink_is_too_slow(lab, fleet):
    mesh = lab.add_mesh()
    slow_lte = lab.add_lte(profile=dataclasses.replace(LTE, delay_ms=50))
    fleet.add_phone("carol", mesh=mesh, lte=slow_lte)
    alice, bob = (fleet.add_phone(name, mesh=mesh) for name in ("alice", "bob"))
    call = alice.start_call(bob)
    alice.wait_for_path(bob, link="via-carol", role="standby")

    isolate_on_mesh(alice, bob)
    alice.wait_for_path(bob, link="via-crew", role="active")
    call.wait_for_audio()


@pytest.mark.parametrize("options", [[], ["--metered=lte0", ALLOW_FILES]])
def test_metered_gateway_carries_voice_but_no_file(lab, fleet, source_path, options):
    mesh = lab.add_mesh()
    carol = fleet.add_phone("carol", lte=lab.add_lte(), mesh=mesh, start=False)
    carol.start(*options)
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
    assert get_link_names(alice) == ["mesh0"]

    fleet.add_phone("dave", lte=lab.add_lte(), mesh=mesh)
    wait_until(lambda: "via-dave" in get_link_names(alice), "a gateway that arrives later")


def test_gateway_keeps_to_its_rate_limit(lab, fleet):
    mesh = lab.add_mesh()
    carol = fleet.add_phone("carol", lte=lab.add_lte(), mesh=mesh, start=False)
    carol.start("--gateway-rate=1000000", ALLOW_FILES)
    alice = fleet.add_phone("alice", mesh=mesh)
    bob = fleet.add_phone("bob", wifi=lab.add_wifi())

    start_time = time.monotonic()
    assert_file_arrives(alice, bob, 200_000)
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
    # If one client loses most frames, the uplink can carry all those of another client.
    assert ratios[0] > max(ratios[1:]) or (ratios[0] == 1 and min(ratios[1:]) < 0.5)
    assert ratios[0] > 0.9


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


@pytest.mark.parametrize("crashes", [False, True])
def test_idle_phone_replaces_a_gateway_that_stops_or_restarts(lab, fleet, crashes):
    mesh = lab.add_mesh()
    bob = fleet.add_phone("bob", wifi=lab.add_wifi())
    carol = fleet.add_phone("carol", mesh=mesh, lte=lab.add_lte())
    fleet.add_phone("alice", mesh=mesh)
    fleet.add_phone("dave", mesh=mesh, lte=lab.add_lte())
    time.sleep(2)
    if crashes:
        carol.process.kill()
        carol.start()
    else:
        carol.process.terminate()
    time.sleep(1)
    bob.start_command("call", "alice", "--silent").wait_for_event("call_connected")


def test_idle_phone_is_reachable_after_its_gateway_crashes(lab, fleet):
    mesh = lab.add_mesh()
    bob = fleet.add_phone("bob", wifi=lab.add_wifi())
    carol = fleet.add_phone("carol", mesh=mesh, lte=lab.add_lte())
    dave = fleet.add_phone("dave", mesh=mesh, lte=lab.add_lte(), start=False)
    fleet.add_phone("alice", mesh=mesh)
    dave.start()
    time.sleep(1)
    carol.process.kill()
    bob.start_command("call", "alice", "--silent").wait_for_event("call_connected")
