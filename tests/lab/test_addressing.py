"""IPv6-only networks, NAT64 and servers with host names."""

import os
import shutil
import struct
import time
from ipaddress import IPv4Address, IPv6Address, IPv6Network

import pytest
from call_checks import assert_call_continues, kill_servers
from network_checks import add_remote_peer, assert_call_and_files_continue, create_named_fleet

from lab import Fleet, wait_until
from lab.fleet import SERVER_PORT
from lab.services import NameServer, start_nat64_gateway

NAT64_PREFIX = IPv6Network("2001:db8:64::/96")
DISCOVERY_ADDRESS = IPv4Address("192.0.0.170")
ECHO_SERVER = f"""
import socketserver

class Echo(socketserver.BaseRequestHandler):
    def handle(self):
        while data := self.request.recv(4096):
            self.request.sendall(data)

socketserver.ThreadingTCPServer(("", {SERVER_PORT}), Echo).serve_forever()
"""

needs_tayga = pytest.mark.skipif(
    not (shutil.which("tayga", path="/usr/sbin") and os.access("/dev/net/tun", os.W_OK)),
    reason="needs the package tayga and access to /dev/net/tun",
)


def start_nat64_with_dns64(lab):
    start_nat64_gateway(lab, NAT64_PREFIX)
    name_server = NameServer(lab)
    name_server.serve({"ipv4only.arpa": [str(NAT64_PREFIX[int(DISCOVERY_ADDRESS)])]})
    return name_server


def test_call_moves_to_ipv6_only_network_through_dual_stack_servers(lab):
    name_server = NameServer(lab)
    fleet = create_named_fleet(lab, name_server)
    name_server.stop()
    bob = add_remote_peer(fleet)
    alice = fleet.add_phone("alice", wifi=lab.add_wifi())
    call = alice.start_call(bob)
    call.wait_for_audio()
    move_time = alice.wifi.attach(lab.add_wifi(ipv4=False, ipv6=True))
    assert_call_and_files_continue(call)
    print("gaps:", [stream.get_report(move_time).gap_ms for stream in call.streams])


@needs_tayga
def test_call_moves_between_ipv4_and_nat64_with_ipv4_only_servers(lab, fleet):
    start_nat64_with_dns64(lab)
    bob = add_remote_peer(fleet)
    ipv4_network = lab.add_wifi()
    alice = fleet.add_phone("alice", wifi=ipv4_network)
    call = alice.start_call(bob)
    for network in (lab.add_wifi(ipv4=False, ipv6=True), ipv4_network):
        call.wait_for_audio()
        move_time = alice.wifi.attach(network)
        assert_call_and_files_continue(call)
        print("gaps:", [stream.get_report(move_time).gap_ms for stream in call.streams])


@needs_tayga
def test_false_nat64_prefix_gets_no_media(lab, fleet):
    false_prefix = IPv6Network("2001:db8:bad::/96")
    padding_size = 700
    name_server = start_nat64_with_dns64(lab)
    outsider = lab.add_host("outsider", wired=lab.internet)
    outsider.wired.port.routes.append(false_prefix)
    outsider.wired.start_capture()
    bob = add_remote_peer(fleet)
    alice = fleet.add_phone("alice", lte=lab.add_lte(ipv4=False, ipv6=True))
    alice.voice_padding_size = padding_size
    call = alice.start_call(bob)
    name_server.serve({"ipv4only.arpa": [str(false_prefix[int(DISCOVERY_ADDRESS)])]})
    alice.add_link("mesh0", lab.add_mesh())  # A new link causes a query.
    wait_until(outsider.wired.read_capture, "a packet to the false prefix")
    time.sleep(3)
    assert all(len(packet.payload) < padding_size for packet in outsider.wired.read_capture())
    assert_call_continues(call)


@needs_tayga
def test_nat64_prefix_is_queried_again_before_the_next_resolution(lab, fleet):
    start_nat64_gateway(lab, NAT64_PREFIX)
    NameServer(lab).serve({"other.test": ["192.0.2.1"]})
    alice = fleet.add_phone("alice", lte=lab.add_lte(ipv4=False, ipv6=True), start=False)
    alice.lte.start_capture()
    alice.start(wait_for="ready")

    def list_query_times():
        packets = alice.lte.read_capture()
        times = [each.time for each in packets if each.is_sent and b"ipv4only" in each.payload]
        return times if len(times) >= 12 else None

    times = wait_until(list_query_times, "12 queries, which are at least 3 lookups")
    assert times[11] - times[0] < 4.5


@needs_tayga
def test_first_start_behind_nat64_without_udp(lab, fleet):
    start_nat64_with_dns64(lab)
    bob = add_remote_peer(fleet)
    network = lab.add_wifi(ipv4=False, ipv6=True)
    network.router.run_script(
        "nft insert rule inet router forward iifname lan udp dport != 53 drop"
    )
    alice = fleet.add_phone("alice", wifi=network)
    assert_call_and_files_continue(alice.start_call(bob))


@needs_tayga
@pytest.mark.parametrize("address", ["169.254.7.7/16", "10.99.0.2/24"])
def test_ipv4_address_without_a_route_leaves_nat64_on(lab, fleet, address):
    start_nat64_with_dns64(lab)
    bob = add_remote_peer(fleet)
    alice = fleet.add_phone("alice", wifi=lab.add_wifi(ipv4=False, ipv6=True), start=False)
    alice.run_script(f"ip address add {address} dev wlan0")
    alice.start()
    assert_call_continues(alice.start_call(bob))


def test_phones_follow_moved_servers_and_remember_them_without_dns(lab):
    name_server = NameServer(lab)
    fleet = create_named_fleet(lab, name_server)
    bob = add_remote_peer(fleet)
    alice = fleet.add_phone("alice", wifi=lab.add_wifi())
    for server in fleet.servers:
        server.process.kill()
        server.wired.attach(lab.internet)
        server.start()
    name_server.serve({f"{server.name}.test": [server.wired.ipv4] for server in fleet.servers})

    for has_dns in (True, False):
        for phone in (alice, bob):
            phone.process.terminate()
            phone.start(wait_for="ready")
        assert_call_and_files_continue(call := alice.start_call(bob, timeout_s=45))
        call.hang_up()
        if has_dns:
            name_server.stop()
    for server in fleet.servers:
        assert "unsupported_version" not in server.process.stderr_path.read_text()


def test_captive_portal_that_resolves_every_name_to_itself_is_ignored(lab):
    name_server = NameServer(lab)
    fleet = create_named_fleet(lab, name_server)
    portal = lab.add_host("portal", wired=lab.internet)
    portal.wired.start_capture()
    name_server.serve({f"{server.name}.test": [portal.wired.ipv4] for server in fleet.servers})
    bob = add_remote_peer(fleet)
    alice = fleet.add_phone("alice", wifi=lab.add_wifi())
    call = alice.start_call(bob)
    wait_until(portal.wired.read_capture, "a phone to try the portal's address")
    assert_call_continues(call)
    assert not any(packet.payload for packet in portal.wired.read_capture())


def test_echo_service_is_not_adopted_even_while_the_servers_are_down(lab):
    name_server = NameServer(lab)
    fleet = create_named_fleet(lab, name_server)
    echo = lab.add_host("echo", wired=lab.internet)
    echo.start_process("/usr/bin/python3", "-c", ECHO_SERVER)
    echo.wired.start_capture()
    alice = fleet.add_phone("alice", wifi=lab.add_wifi(), start=False)
    kill_servers(fleet.servers)
    name_server.serve({f"{server.name}.test": [echo.wired.ipv4] for server in fleet.servers})
    alice.start(wait_for="ready")
    wait_until(
        lambda: any(each.is_sent and each.payload for each in echo.wired.read_capture()), "an echo"
    )
    time.sleep(3)
    assert not (alice.state_directory / "cache" / "moved-servers").exists()
    name_server.stop()
    fleet.start_servers()
    assert_call_continues(alice.start_call(add_remote_peer(fleet), timeout_s=45))


def test_cached_false_address_yields_to_the_signed_one_without_dns(lab):
    name_server = NameServer(lab)
    fleet = create_named_fleet(lab, name_server)
    name_server.stop()
    alice = fleet.add_phone("alice", lte=lab.add_lte(), start=False)

    def encode_address(ip):
        return struct.pack("!B4sH", 4, IPv4Address(ip).packed, SERVER_PORT)

    cache_directory = alice.state_directory / "cache"
    cache_directory.mkdir(exist_ok=True)
    (cache_directory / "moved-servers").write_bytes(
        b"\x01"
        + b"".join(
            encode_address(server.wired.ipv4) + encode_address(f"10.99.0.{index + 1}")
            for index, server in enumerate(fleet.servers)
        )
    )
    alice.start()
    assert_call_continues(alice.start_call(add_remote_peer(fleet)))


def test_phone_uses_the_second_address_of_a_server_whose_first_is_unreachable(lab):
    name_server = NameServer(lab)

    def publish_names(servers):
        name_server.serve({"server.test": ["203.0.112.1", servers[0].wired.ipv4]})
        return ["server.test"]

    fleet = Fleet(lab, 1, get_hosts=publish_names)
    fleet.start_servers()
    name_server.stop()
    alice = fleet.add_phone("alice", wifi=lab.add_wifi(), start=False)
    alice.start("--no-tcp-fallback")
    wait_until(lambda: alice.run_command("status")["links"][0]["server_rtt_ms"], "a server's RTT")


def test_silent_call_keeps_its_source_address(lab):
    fleet = Fleet(lab, use_ipv6=True)
    fleet.start_servers()
    alice, bob = (
        fleet.add_phone(name, wifi=lab.add_wifi(ipv4=False, ipv6=True)) for name in ("alice", "bob")
    )
    alice.start_call(bob).stop_talking()
    time.sleep(6)
    addresses = alice.run_command("status")["links"][0]["addresses"]
    new_address = IPv6Address(alice.wifi.ipv6) + 100
    alice.wifi.port.routes.append(IPv6Network(new_address))
    lab.sandbox.configure_ports(alice.wifi.port)
    alice.run_script(f"""
        ip address add {new_address}/64 dev wlan0 nodad
        ip address change {alice.wifi.ipv6}/64 dev wlan0 preferred_lft 0
    """)
    time.sleep(4)
    assert alice.run_command("status")["links"][0]["addresses"] == addresses
