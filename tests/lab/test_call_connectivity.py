"""A call connects on every kind of network, and goes direct where that is possible."""

import filecmp
import itertools
import random

import pytest
from call_checks import assert_call_continues, kill_servers, wait_for_direct_path
from network_checks import assert_call_and_files_continue

from lab import Fleet, Nat

BEFORE_KEEPALIVE_S = 15
"""A phone that has just started sends its first idle keepalive later than this."""


@pytest.mark.parametrize(("caller_nat", "callee_nat"), itertools.product(Nat, Nat))
def test_nat_matrix(lab, fleet, caller_nat, callee_nat):
    alice = fleet.add_phone("alice", wifi=lab.add_wifi(caller_nat))
    bob = fleet.add_phone("bob", wifi=lab.add_wifi(callee_nat))
    call = alice.start_call(bob)
    assert_call_continues(call)
    nats = {caller_nat, callee_nat}
    if Nat.NONE in nats or Nat.SYMMETRIC not in nats:
        wait_for_direct_path(call)
        kill_servers(fleet.servers)
        assert_call_continues(call)


def test_ipv6_gives_a_direct_path_between_symmetric_nats(lab, fleet):
    alice, bob = (
        fleet.add_phone(name, lte=lab.add_lte(Nat.SYMMETRIC, ipv6=True))
        for name in ("alice", "bob")
    )
    call = alice.start_call(bob)
    wait_for_direct_path(call)
    kill_servers(fleet.servers)
    assert_call_continues(call)


def test_nats_that_defeat_hole_punching(lab, fleet):
    alice, bob = (
        fleet.add_phone(name, wifi=lab.add_wifi(drops_unsolicited_input=False))
        for name in ("alice", "bob")
    )
    assert_call_continues(alice.start_call(bob))


def test_phones_behind_one_nat_without_hairpinning_use_the_local_path(lab, fleet):
    wifi = lab.add_wifi()
    alice, bob = (fleet.add_phone(name, wifi=wifi) for name in ("alice", "bob"))
    call = alice.start_call(bob)
    wait_for_direct_path(call, kind="host")
    wifi.fail_backhaul()
    assert_call_and_files_continue(call)


def test_phones_with_client_isolation_use_the_relay(lab, fleet):
    wifi = lab.add_wifi(has_client_isolation=True)
    alice, bob = (fleet.add_phone(name, wifi=wifi) for name in ("alice", "bob"))
    assert_call_and_files_continue(alice.start_call(bob))
    alice.wait_for_path(bob, is_relayed=True, role="active")


@pytest.mark.parametrize("ipv6", [False, True])
def test_mesh_without_servers_carries_a_call_and_a_file(lab, tmp_path, ipv6):
    fleet = Fleet(lab)
    mesh = lab.add_mesh(ipv4=not ipv6, ipv6=ipv6)
    alice, bob = (fleet.add_phone(name, mesh=mesh, start=False) for name in ("alice", "bob"))
    for phone in (alice, bob):
        phone.start(wait_for="ready")
    call = alice.start_call(bob)
    source_path = tmp_path / "map.bin"
    source_path.write_bytes(random.Random(1).randbytes(500_000))
    alice.start_transfer(bob, source_path).wait_for_success()
    assert filecmp.cmp(source_path, bob.receive_directory / "map.bin", shallow=False)
    assert_call_continues(call)


@pytest.mark.parametrize("survivor_index", range(3))
def test_new_call_connects_without_a_registry_quorum(lab, fleet, survivor_index):
    alice, bob = (
        fleet.add_phone(name, lte=lab.add_lte(Nat.SYMMETRIC)) for name in ("alice", "bob")
    )
    kill_servers(server for server in fleet.servers if server is not fleet.servers[survivor_index])
    assert_call_continues(alice.start_call(bob, timeout_s=BEFORE_KEEPALIVE_S))


def test_phones_that_start_without_a_registry_quorum_connect(lab, fleet):
    kill_servers(fleet.servers[1:])
    alice, bob = (
        fleet.add_phone(name, lte=lab.add_lte(Nat.SYMMETRIC), start=False)
        for name in ("alice", "bob")
    )
    for phone in (alice, bob):
        phone.start(wait_for="ready")
    assert_call_continues(alice.start_call(bob))


def test_new_call_reaches_an_idle_phone_after_every_server_restarts(lab, fleet):
    alice, bob = (
        fleet.add_phone(name, lte=lab.add_lte(Nat.SYMMETRIC)) for name in ("alice", "bob")
    )
    kill_servers(fleet.servers)
    fleet.start_servers()
    assert_call_continues(alice.start_call(bob, timeout_s=BEFORE_KEEPALIVE_S))
