"""The lab's networks and faults, observed with plain UDP."""

import sys
import time

import pytest
from udp_tools import is_unanswered, query_source, start_echo, start_echo_server, start_streams

from lab import Direction, LinkProfile, Nat, wait_until


def test_nat_types_map_as_named(lab):
    servers = [start_echo_server(lab, f"server{index}") for index in range(3)]
    for nat in Nat:
        network = lab.add_wifi(nat, ipv6=True)
        phone = lab.add_host(nat.name, wifi=network)
        sources = {query_source(phone, server.wired.ipv4) for server in servers}
        if nat is Nat.SYMMETRIC:
            assert len(sources) > 1
            assert {address for address, _ in sources} == {network.public_address}
        else:
            address = phone.wifi.ipv4 if nat is Nat.NONE else network.public_address
            assert sources == {(address, 40000)}
        assert query_source(phone, servers[0].wired.ipv6) == (phone.wifi.ipv6, 40000)


def test_only_a_network_without_nat_accepts_unsolicited_packets(lab):
    server = lab.add_host("server", wired=lab.internet)
    public = lab.add_host("public", wifi=lab.add_wifi(Nat.NONE, ipv6=True))
    private = lab.add_host("private", wifi=lab.add_wifi(ipv6=True))
    start_echo(public)
    start_echo(private)
    assert query_source(server, public.wifi.ipv4)
    assert query_source(server, public.wifi.ipv6)
    assert is_unanswered(server, private.wifi.ipv4)
    assert is_unanswered(server, private.wifi.ipv6)
    assert is_unanswered(server, private.wifi.network.public_address)


def test_hole_punching_crosses_two_port_preserving_nats(lab):
    alice, bob = (lab.add_host(name, wifi=lab.add_wifi()) for name in ("alice", "bob"))
    streams = start_streams(
        alice, alice.wifi.network.public_address, bob, bob.wifi.network.public_address
    )
    for stream in streams:
        stream.wait_for_audio(frame_count=5)


def test_rebind_changes_the_port_or_the_address(lab):
    servers = [start_echo_server(lab, name).wired.ipv4 for name in ("first", "second")]
    network = lab.add_lte()
    phone = lab.add_host("phone", lte=network)
    address, port = query_source(phone, servers[0])
    network.rebind_nat()
    new_address, new_port = query_source(phone, servers[0])
    assert new_address == address
    assert new_port != port
    assert query_source(phone, servers[1]) == (new_address, new_port)
    network.rebind_nat(change_address=True)
    assert query_source(phone, servers[0])[0] == network.public_address != address


def test_new_owner_captures_what_goes_to_the_old_address(lab):
    sender = lab.add_host("sender", wired=lab.internet)
    owner = lab.add_host("owner", wired=lab.internet)
    network = lab.add_wifi()
    old_address = network.public_address
    owner.wired.start_capture()
    takeover_time = owner.wired.take_over_address(network)
    query_source(sender, old_address, size=33, timeout_s=0.1)
    packet = wait_until(owner.wired.read_capture, "a captured packet")[0]
    assert (packet.is_sent, packet.destination) == (False, (old_address, 7000))
    assert (packet.payload, packet.size_bytes) == (bytes(33), 61)
    assert takeover_time < packet.time < time.monotonic()


def test_each_fault_stops_traffic_until_it_is_undone(lab):
    address = start_echo_server(lab).wired.ipv4
    network = lab.add_wifi()
    phone = lab.add_host("phone", wifi=network)
    link = phone.wifi
    for start_fault, end_fault in [
        (link.fail, link.restore),
        (link.set_down, link.set_up),
        (link.block_udp, link.unblock_udp),
        (network.fail, network.restore),
        (network.fail_backhaul, network.restore_backhaul),
    ]:
        start_fault()
        assert is_unanswered(phone, address)
        end_fault()
        assert query_source(phone, address)


def test_attach_gives_a_new_address(lab):
    address = start_echo_server(lab).wired.ipv4
    phone = lab.add_host("phone", wifi=lab.add_wifi())
    old_address = phone.wifi.ipv4
    phone.wifi.fail()
    phone.wifi.attach(lab.add_wifi(Nat.NONE))
    assert query_source(phone, address)[0] == phone.wifi.ipv4 != old_address
    assert old_address not in phone.run_script("ip address")


def test_packets_above_the_mtu_are_dropped_and_bytes_are_counted(lab):
    address = start_echo_server(lab).wired.ipv4
    phone = lab.add_host("phone", wifi=lab.add_wifi(profile=LinkProfile(mtu=1124)))
    assert query_source(phone, address, size=1124 - 28)
    assert is_unanswered(phone, address, size=1125 - 28)
    counters = phone.wifi.get_counters()
    assert (counters.sent_packets, counters.sent_bytes) == (2, 1124 + 1125)
    assert counters.received_packets == 1


def test_one_way_failure_gives_a_gap_in_one_stream(lab):
    mesh = lab.add_mesh(LinkProfile(delay_ms=10))
    alice, bob = (lab.add_host(name, mesh=mesh) for name in ("alice", "bob"))
    forward, backward = start_streams(alice, alice.mesh.ipv4, bob, bob.mesh.ipv4)
    forward.wait_for_audio(frame_count=5)
    start_time = alice.mesh.fail(Direction.UPLINK)
    time.sleep(0.5)
    end_time = alice.mesh.restore()
    forward.wait_for_audio(frame_count=5)
    assert forward.get_report(start_time, end_time - 0.02).delays_ms == []
    assert forward.get_report().gap_ms >= 400
    report = backward.get_report(start_time, end_time)
    assert len(report.delays_ms) == len(report.frames)
    assert min(report.delays_ms) >= 20


MULTICAST_PROGRAM = """
import socket, struct, sys, time
version = sys.argv[1]
family, group = {"6": (socket.AF_INET6, "ff02::77"), "4": (socket.AF_INET, "239.1.1.1")}[version]
index = socket.if_nametoindex(sys.argv[2])
beacon = socket.socket(family, socket.SOCK_DGRAM)
beacon.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, sys.argv[2].encode())
beacon.bind(("", 7001))
request = socket.inet_pton(family, group)
if family == socket.AF_INET6:
    request += struct.pack("i", index)
    beacon.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_JOIN_GROUP, request)
else:
    beacon.setsockopt(0, socket.IP_ADD_MEMBERSHIP, request + struct.pack("ii", 0, index))
while True:
    beacon.sendto(sys.argv[3].encode(), (group, 7001))
    print('{"event": "%s"}' % beacon.recv(100).decode(), flush=True)
    time.sleep(0.02)
"""


@pytest.mark.parametrize(("version", "interface"), [(4, "wlan0"), (6, "mesh0")])
def test_multicast_reaches_neighbors(lab, version, interface):
    wifi, mesh = lab.add_wifi(), lab.add_mesh(ipv6=True)
    alice, _ = (
        lab.add_host(name, wifi=wifi, mesh=mesh).start_process(
            sys.executable, "-c", MULTICAST_PROGRAM, version, interface, name
        )
        for name in ("alice", "bob")
    )
    assert alice.wait_for_event("bob")


@pytest.mark.parametrize("has_client_isolation", [False, True])
def test_client_isolation_separates_neighbors(lab, has_client_isolation):
    wifi = lab.add_wifi(has_client_isolation=has_client_isolation)
    alice, bob = (lab.add_host(name, wifi=wifi) for name in ("alice", "bob"))
    start_echo(bob)
    if has_client_isolation:
        assert is_unanswered(alice, bob.wifi.ipv4)
    else:
        assert query_source(alice, bob.wifi.ipv4)


@pytest.mark.parametrize("arguments", [{"delay_ms": -1}, {"loss_ratio": 1}])
def test_bad_profile_names_the_parameter(arguments):
    with pytest.raises(ValueError, match=next(iter(arguments))):
        LinkProfile(**arguments)
