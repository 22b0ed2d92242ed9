"""A call continues on the same keys while links and servers fail."""

import itertools
import random
import time

import pytest
from call_checks import (
    add_pair,
    assert_call_continues,
    kill_servers,
    print_gaps,
    wait_for_direct_path,
)
from network_checks import assert_call_and_files_continue, run_transfer

from lab import Direction, LinkProfile, Nat, wait_until

LINK_PAIRS = [*itertools.product(["wlan0", "lte0"], repeat=2), ("mesh0", "mesh0")]


@pytest.mark.parametrize("nat", [Nat.PORT_PRESERVING, Nat.SYMMETRIC])
@pytest.mark.parametrize(("alice_link", "bob_link"), LINK_PAIRS)
def test_only_one_link_pair_survives(lab, fleet, nat, alice_link, bob_link):
    alice, bob = add_pair(fleet, nat, nat, mesh=lab.add_mesh())
    call = alice.start_call(bob)
    call.wait_for_audio()
    survivors = [alice.links[alice_link], bob.links[bob_link]]
    links = [*alice.links.values(), *bob.links.values()]
    with run_transfer(alice, bob):
        fault_time = lab.fail_links(*(link for link in links if link not in survivors))
        assert_call_continues(call)
    print_gaps(call, fault_time)


@pytest.mark.parametrize(
    "start_fault",
    [
        pytest.param(lambda link: link.fail(), id="silent"),
        pytest.param(lambda link: link.fail(Direction.UPLINK), id="uplink"),
        pytest.param(lambda link: link.fail(Direction.DOWNLINK), id="downlink"),
        pytest.param(lambda link: link.set_down(), id="signalled"),
        pytest.param(lambda link: link.block_udp(), id="udp_blocked"),
        pytest.param(lambda link: link.set_profile(LinkProfile(delay_ms=400)), id="slow"),
        pytest.param(lambda link: link.flap(down_s=0.3, up_s=0.4, count=5), id="silent_flaps"),
        pytest.param(
            lambda link: link.flap(down_s=0.3, up_s=0.4, count=5, is_signalled=True),
            id="signalled_flaps",
        ),
    ],
)
def test_wifi_fault(fleet, start_fault):
    alice, bob = add_pair(fleet)
    call = alice.start_call(bob)
    wait_for_direct_path(call, link="wlan0")
    call.wait_for_audio()
    with run_transfer(alice, bob):
        fault_time = start_fault(alice.wifi)
        assert_call_continues(call)
    print_gaps(call, fault_time)


def test_link_added_during_the_call_takes_over(lab, fleet):
    alice, bob = (fleet.add_phone(name, wifi=lab.add_wifi()) for name in ("alice", "bob"))
    call = alice.start_call(bob)
    call.wait_for_audio()
    alice.add_link("lte0", lab.add_lte())
    alice.wait_for_path(bob, link="lte0")
    call.wait_for_audio()
    with run_transfer(alice, bob):
        fault_time = time.monotonic()
        alice.run_script("ip link delete wlan0")
        assert_call_continues(call)
    print_gaps(call, fault_time)


def test_better_link_that_appears_or_returns_is_used(lab, fleet):
    alice, bob = (fleet.add_phone(name, lte=lab.add_lte()) for name in ("alice", "bob"))
    call = alice.start_call(bob)
    call.wait_for_audio()
    wifi = lab.add_wifi()
    for phone in (alice, bob):
        phone.add_link("wlan0", wifi)
    wait_for_direct_path(call, link="wlan0")
    wifi.fail()
    assert_call_continues(call)
    wifi.restore()
    wait_for_direct_path(call, link="wlan0")
    assert_call_continues(call)


def test_paths_slower_than_the_deadline_are_reported_until_one_is_fast_again(fleet):
    alice, bob = add_pair(fleet)
    call = alice.start_call(bob)
    call.wait_for_audio()
    for link in (alice.wifi, alice.lte):
        link.set_profile(LinkProfile(delay_ms=300))
    event = call.process.wait_for_event("deadline_unreachable")
    assert event["required_deadline_ms"] > 300
    alice.wifi.set_profile(LinkProfile(delay_ms=5))
    assert_call_continues(call)


def test_talkspurt_after_a_failure_during_silence(lab, fleet):
    alice, bob = add_pair(fleet, lte_nat=Nat.SYMMETRIC)
    call = alice.start_call(bob)
    wait_for_direct_path(call, link="wlan0")
    call.wait_for_audio()
    call.stop_talking()
    time.sleep(1)
    fault_time = lab.fail_links(alice.wifi, bob.wifi)
    time.sleep(0.5)
    call.start_talking()
    assert_call_continues(call)
    print_gaps(call, fault_time)


@pytest.mark.parametrize("nat", [Nat.PORT_PRESERVING, Nat.SYMMETRIC])
@pytest.mark.parametrize("change_address", [False, True])
def test_nats_rebind_at_both_ends(lab, fleet, nat, change_address):
    alice, bob = (fleet.add_phone(name, lte=lab.add_lte(nat)) for name in ("alice", "bob"))
    call = alice.start_call(bob)
    call.wait_for_audio()
    with run_transfer(alice, bob):
        fault_time = alice.lte.network.rebind_nat(change_address=change_address)
        bob.lte.network.rebind_nat(change_address=change_address)
        assert_call_continues(call)
    print_gaps(call, fault_time)


@pytest.mark.parametrize("server_index", range(3))
def test_relayed_call_survives_any_server_crash(lab, fleet, server_index):
    alice, bob = (
        fleet.add_phone(name, lte=lab.add_lte(Nat.SYMMETRIC)) for name in ("alice", "bob")
    )
    call = alice.start_call(bob)
    call.wait_for_audio()
    fault_time = time.monotonic()
    fleet.servers[server_index].process.kill()
    assert_call_continues(call)
    print_gaps(call, fault_time)


def test_direct_call_outlives_a_pool_outage_of_60_s(lab, fleet):
    alice, bob = add_pair(fleet)
    call = alice.start_call(bob)
    wait_for_direct_path(call, link="wlan0")
    kill_servers(fleet.servers)
    new_network = lab.add_lte()
    alice.lte.attach(new_network)
    time.sleep(60)
    assert_call_and_files_continue(call)
    assert call.process.get_events("call_held") == []
    fleet.start_servers()

    def is_new_address_visible():
        lookup = bob.start_command("lookup", "alice")
        lookup.wait_for_exit()
        return f'"{new_network.public_address}:' in lookup.stdout_path.read_text()

    wait_until(is_new_address_visible, "alice's new address in a lookup", timeout_s=60)


def test_transfer_yields_to_the_call_when_the_rate_drops(lab, fleet, tmp_path):
    alice = fleet.add_phone("alice", lte=lab.add_lte())
    bob = fleet.add_phone("bob", wired=lab.internet)
    alice.lte.set_profile(LinkProfile(delay_ms=25, rate_mbit_s=2, queue_ms=1000))
    call = alice.start_call(bob)
    source_path = tmp_path / "survey.bin"
    source_path.write_bytes(random.Random(1).randbytes(20_000_000))
    transfer = alice.start_transfer(bob, source_path)
    transfer.wait_for_event("progress")
    time.sleep(3)
    fault_time = alice.lte.set_profile(LinkProfile(delay_ms=25, rate_mbit_s=0.3, queue_ms=1000))
    time.sleep(2)
    assert_call_continues(call)
    transfer.wait_for_event("progress", since=time.monotonic())
    print_gaps(call, fault_time)
