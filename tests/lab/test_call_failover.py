"""A call continues on the same keys while links and servers fail."""

import itertools
import time

import pytest
from call_checks import add_pair, assert_call_continues, print_gaps, wait_for_direct_path

from lab import Direction, LinkProfile, Nat

LINK_PAIRS = [*itertools.product(["wlan0", "lte0"], repeat=2), ("mesh0", "mesh0")]


@pytest.mark.parametrize("nat", [Nat.PORT_PRESERVING, Nat.SYMMETRIC])
@pytest.mark.parametrize(("alice_link", "bob_link"), LINK_PAIRS)
def test_only_one_link_pair_survives(lab, fleet, nat, alice_link, bob_link):
    alice, bob = add_pair(fleet, nat, nat, mesh=lab.add_mesh())
    call = alice.start_call(bob)
    call.wait_for_audio()
    survivors = [alice.links[alice_link], bob.links[bob_link]]
    links = [*alice.links.values(), *bob.links.values()]
    fault_time = lab.fail_links(*(link for link in links if link not in survivors))
    assert_call_continues(call)
    print_gaps(call, fault_time)


@pytest.mark.parametrize(
    "start_fault",
    [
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
