"""NAT-PMP and UPnP, against miniupnpd."""

import time

import pytest
from call_checks import wait_for_direct_path
from network_checks import add_remote_peer, assert_call_and_files_continue

from lab import Nat, wait_until
from lab.services import NAT_PMP_PORT, SSDP_PORT, start_port_mapping


@pytest.mark.parametrize("protocol", ["nat_pmp", "upnp"])
def test_mapped_port_gives_a_direct_path_between_symmetric_nats(lab, fleet, protocol):
    network = lab.add_wifi(Nat.SYMMETRIC)
    start_port_mapping(network, nat_pmp=protocol == "nat_pmp", upnp=protocol == "upnp")
    bob = add_remote_peer(fleet)
    alice = fleet.add_phone("alice", wifi=network)
    call = alice.start_call(bob)
    wait_for_direct_path(call)
    for server in fleet.servers:
        server.process.kill()
    assert_call_and_files_continue(call)


def test_request_is_repeated_after_the_router_did_not_answer(lab, fleet):
    network = lab.add_wifi(Nat.SYMMETRIC)
    start_port_mapping(network, nat_pmp=True, upnp=True)
    network.router.run_script(f"""nft 'table inet fault {{ chain input {{
        type filter hook input priority -5;
        udp dport {{ {NAT_PMP_PORT}, {SSDP_PORT} }} drop; }}; }}'""")
    bob = add_remote_peer(fleet)
    alice = fleet.add_phone("alice", wifi=network)
    call = alice.start_call(bob)
    time.sleep(10)
    network.router.run_script("nft delete table inet fault")
    time.sleep(10)
    wait_for_direct_path(call)


def test_mapping_is_requested_again_after_the_router_restarts(lab, fleet):
    network = lab.add_wifi(Nat.SYMMETRIC)
    start_port_mapping(network, nat_pmp=True, upnp=False)
    bob = add_remote_peer(fleet)
    call = fleet.add_phone("alice", wifi=network).start_call(bob)
    wait_for_direct_path(call)
    chain = "chain inet filter prerouting_miniupnpd"
    network.fail()
    network.router.run_script(f"nft flush {chain}; conntrack --flush")
    time.sleep(5)
    network.restore()
    wait_until(
        lambda: "dnat" in network.router.run_script(f"nft list {chain}"),
        "a new mapping",
        timeout_s=30,
    )


def test_phone_whose_port_another_has_mapped_by_upnp_gets_a_direct_path(lab, fleet):
    network = lab.add_wifi(Nat.SYMMETRIC)
    start_port_mapping(network, nat_pmp=False, upnp=True)
    bob = add_remote_peer(fleet)
    for name in ("carol", "alice"):
        phone = fleet.add_phone(name, wifi=network, start=False)
        phone.start("--port=40000")
        call = phone.start_call(bob)
        wait_for_direct_path(call)
        call.hang_up()


@pytest.mark.parametrize(
    ("nat", "options", "has_requests"),
    [
        (Nat.SYMMETRIC, [], True),
        (Nat.SYMMETRIC, ["--no-port-mapping"], False),
        (Nat.NONE, [], False),
    ],
)
def test_requests_are_sent_only_when_needed_and_allowed(lab, fleet, nat, options, has_requests):
    bob = add_remote_peer(fleet)
    alice = fleet.add_phone("alice", wifi=lab.add_wifi(nat), start=False)
    alice.wifi.start_capture()
    alice.start(*options)
    alice.start_call(bob).wait_for_audio()
    ports = {packet.destination[1] for packet in alice.wifi.read_capture()}
    assert bool(ports & {NAT_PMP_PORT, SSDP_PORT}) == has_requests


def test_refused_upnp_discovery_writes_nothing_to_stderr(lab, fleet):
    alice = fleet.add_phone("alice", wifi=lab.add_wifi(Nat.SYMMETRIC), start=False)
    alice.run_script(f"""nft 'table ip firewall {{ chain output {{
        type filter hook output priority 0; udp dport {SSDP_PORT} counter drop; }}; }}'""")
    alice.start()
    wait_until(
        lambda: "packets 0" not in alice.run_script("nft list table ip firewall"), "an SSDP search"
    )
    alice.process.terminate()
    assert "sendto" not in alice.process.stderr_path.read_text()


def test_mapping_of_a_former_public_address_is_withdrawn(lab, fleet):
    network = lab.add_wifi()
    start_port_mapping(network, nat_pmp=True, upnp=False)
    bob = add_remote_peer(fleet)
    alice = fleet.add_phone("alice", wifi=network)
    call = alice.start_call(bob)
    wait_for_direct_path(call)
    network.rebind_nat(change_address=True)
    wait_until(
        lambda: f"{network.public_address}:" in str(bob.run_command("lookup", "alice")),
        "alice's new address in a lookup",
    )
    assert_call_and_files_continue(call)
