"""Interfaces with several addresses, of which some do not route."""

import time
from ipaddress import ip_network

import pytest
from call_checks import assert_call_continues, print_gaps
from network_checks import add_remote_peer

from lab import Fleet, wait_until

UNROUTED_IPV4 = "203.0.114.7"
UNROUTED_IPV6 = "2001:db8:dead::7"


def get_wifi_addresses(phone):
    return str(phone.run_command("status")["links"][0]["addresses"])


def drop_source(network, address):
    """Make the router refuse `address` as a source, as ingress filtering does."""
    family = "ip6" if ":" in address else "ip"
    network.router.run_script(f"nft insert rule inet router forward {family} saddr {address} drop")


def add_unrouted_address(phone, address):
    drop_source(phone.wifi.network, address)
    suffix = "/64 nodad" if ":" in address else "/24"
    phone.run_script(f"ip address add {address}{suffix} dev wlan0")


@pytest.mark.parametrize("is_added_during_call", [False, True])
@pytest.mark.parametrize("address", [UNROUTED_IPV4, UNROUTED_IPV6])
def test_call_ignores_an_address_that_does_not_route(lab, address, is_added_during_call):
    is_ipv6 = address == UNROUTED_IPV6
    fleet = Fleet(lab, use_ipv6=is_ipv6)
    fleet.start_servers()
    bob = fleet.add_phone("bob", lte=lab.add_lte(ipv6=True))
    alice = fleet.add_phone("alice", wifi=lab.add_wifi(ipv4=not is_ipv6, ipv6=is_ipv6), start=False)
    if not is_added_during_call:
        add_unrouted_address(alice, address)
    alice.start()
    call = alice.start_call(bob)
    call.wait_for_audio()
    if is_added_during_call:
        add_unrouted_address(alice, address)
        time.sleep(2)
    assert_call_continues(call)
    assert address not in get_wifi_addresses(alice)


@pytest.mark.parametrize("blocks_udp", [False, True])
def test_call_moves_to_another_address_when_its_own_stops_routing(lab, fleet, blocks_udp):
    bob = add_remote_peer(fleet)
    wifi = lab.add_wifi()
    alice = fleet.add_phone("alice", wifi=wifi, start=False)
    second = wifi.subnets[0][200]
    alice.run_script(f"ip address add {second}/24 dev wlan0")
    alice.wifi.port.routes.append(ip_network(second))
    lab.sandbox.configure_ports(alice.wifi.port)
    if blocks_udp:
        alice.wifi.block_udp()
    alice.start()
    call = alice.start_call(bob)
    call.wait_for_audio()
    drop_source(wifi, alice.wifi.ipv4)
    fault_time = time.monotonic()
    wait_until(lambda: str(second) in get_wifi_addresses(alice), "the second address")
    assert_call_continues(call)
    print_gaps(call, fault_time)


def test_new_ipv6_address_keeps_the_tcp_connections(lab, fleet):
    bob = add_remote_peer(fleet)
    alice = fleet.add_phone("alice", wifi=lab.add_wifi(), start=False)
    alice.wifi.block_udp()
    alice.start()
    call = alice.start_call(bob)
    call.wait_for_audio()
    alice.wifi.start_capture()
    change_time = time.monotonic()
    add_unrouted_address(alice, UNROUTED_IPV6)
    wait_until(lambda: UNROUTED_IPV6 in get_wifi_addresses(alice), "the IPv6 address")
    assert_call_continues(call)
    print_gaps(call, change_time)
    prefaces = [each for each in alice.wifi.read_capture() if each.payload.startswith(b"roamlink")]
    assert prefaces == [], "a TCP connection was replaced"
