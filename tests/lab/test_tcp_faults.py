"""Faults of the TCP fallback's connections."""

import dataclasses
import socket
import sys
import time
from ipaddress import IPv4Address, ip_network

import pytest
from call_checks import assert_call_continues
from network_checks import add_remote_peer, assert_file_arrives, create_named_fleet, get_link_names

from lab import Fleet, wait_until
from lab.fleet import SERVER_PORT
from lab.link_profile import WIFI
from lab.services import NameServer

PADDING_SIZE = 400
"""Larger than every control packet of a call."""
PROXY_PORT = 3128
TRANSPARENT_PROXY = f"""
import asyncio, contextlib, json, socket
SO_ORIGINAL_DST = 80

async def copy_stream(reader, writer):
    with contextlib.suppress(OSError), contextlib.closing(writer):
        while data := await reader.read(65536):
            writer.write(data)

async def handle_connection(reader, writer):
    address = writer.get_extra_info("socket").getsockopt(socket.SOL_IP, SO_ORIGINAL_DST, 16)
    upstream = await asyncio.open_connection(socket.inet_ntoa(address[4:8]), {SERVER_PORT})
    await asyncio.gather(copy_stream(reader, upstream[1]), copy_stream(upstream[0], writer))

async def run_proxy():
    server = await asyncio.start_server(handle_connection, "0.0.0.0", {PROXY_PORT})
    print(json.dumps({{"event": "ready"}}), flush=True)
    await server.serve_forever()

asyncio.run(run_proxy())
"""


def start_blocked_phone(fleet, network, name="alice"):
    phone = fleet.add_phone(name, wifi=network, start=False)
    phone.wifi.block_udp()
    phone.start()
    return phone


def insert_forward_rule(network, rule):
    network.router.run_script(f"nft insert rule inet router forward {rule}")


def list_connections(host, condition=""):
    """Return the local and the remote address of each established TCP connection."""
    lines = host.run_script(f"ss -Htn state established {condition}").splitlines()
    return [tuple(line.split()[-2:]) for line in lines]


def list_media_packets(link):
    return [each for each in link.read_capture() if len(each.payload) > PADDING_SIZE]


def test_proof_requests_do_not_hide_a_block_of_outgoing_udp(lab, fleet):
    bob = add_remote_peer(fleet)
    network = lab.add_wifi()
    alice = fleet.add_phone("alice", wifi=network)
    call = alice.start_call(bob)
    call.wait_for_audio()
    time.sleep(2)
    insert_forward_rule(network, "iifname lan meta l4proto udp drop")
    time.sleep(8)  # The relays ask for proofs once the last one is 4.7 s old.
    call.wait_for_audio(timeout_s=5)
    assert "wlan0/tcp" in get_link_names(alice)
    assert_call_continues(call)


@pytest.mark.parametrize("has_ipv4_address", [False, True])
def test_call_connects_over_tcp_where_only_ipv6_works(lab, has_ipv4_address):
    fleet = create_named_fleet(lab, NameServer(lab))
    bob = add_remote_peer(fleet)
    network = lab.add_wifi(ipv4=has_ipv4_address, ipv6=True)
    insert_forward_rule(network, "meta nfproto ipv4 drop")
    assert_call_continues(start_blocked_phone(fleet, network).start_call(bob))


def test_server_aborts_connection_with_unacknowledged_media(lab, fleet):
    network = lab.add_wifi()
    alice = start_blocked_phone(fleet, network)
    bob = add_remote_peer(fleet)
    bob.voice_padding_size = PADDING_SIZE
    call = bob.start_call(alice)
    call.wait_for_audio()
    new_owner = lab.add_host("owner", wired=lab.internet)
    new_owner.run_script("""nft 'table inet firewall { chain input {
        type filter hook input priority 0; policy drop; }; }'""")
    new_owner.wired.start_capture()
    new_owner.wired.take_over_address(network)
    time.sleep(4)
    times = [packet.time for packet in list_media_packets(new_owner.wired)]
    # The kernel would retransmit until 1.9 s. The limit of 0.3 s needs an idle machine.
    assert times and times[-1] - times[0] < 1.5
    assert_call_continues(call)


def test_connection_that_stalls_behind_a_proxy_is_replaced(lab, fleet):
    bob = add_remote_peer(fleet)
    network = lab.add_wifi()
    network.router.start_process(sys.executable, "-c", TRANSPARENT_PROXY).wait_for_event("ready")
    network.router.run_script(f"""nft '
        insert rule inet router input meta l4proto tcp accept
        add chain inet router prerouting {{ type nat hook prerouting priority dstnat; }}
        add rule inet router prerouting iifname lan tcp dport {SERVER_PORT} redirect to {PROXY_PORT}
    '""")
    call = start_blocked_phone(fleet, network).start_call(bob)
    call.wait_for_audio()
    for server in fleet.servers:
        connections = list_connections(server, f"sport = :{SERVER_PORT}")
        ports = ",".join(remote.rpartition(":")[2] for _, remote in connections)
        server.run_script(f"""nft 'table inet firewall {{
            chain input {{ type filter hook input priority 0; tcp sport {{ {ports} }} drop; }}
            chain output {{ type filter hook output priority 0; tcp dport {{ {ports} }} drop; }}
        }}'""")
    time.sleep(1)
    assert_call_continues(call)


def test_idle_phone_reconnects_to_restarted_servers_before_its_next_burst(lab, fleet):
    alice = start_blocked_phone(fleet, lab.add_wifi())
    time.sleep(10)
    # The second round cannot coincide with a burst if the first did.
    for _ in range(2):
        for server in fleet.servers:
            server.process.terminate()
            server.start()
        wait_until(lambda: len(list_connections(alice)) == 3, "three connections", timeout_s=6)
    assert_call_continues(add_remote_peer(fleet).start_call(alice))


def test_roam_between_access_points_keeps_the_connections(lab, fleet):
    bob = add_remote_peer(fleet)
    alice = start_blocked_phone(fleet, lab.add_wifi())
    call = alice.start_call(bob)
    call.wait_for_audio()
    wait_until(lambda: len(list_connections(alice)) == 3, "three connections")
    connections = sorted(list_connections(alice))

    port = alice.wifi.port.device
    for _ in range(3):
        script = f"ip link set {port} down; sleep 0.05; ip link set {port} up"
        alice.sandbox.run_script(script)
        time.sleep(1.5)
        assert_call_continues(call)
    assert sorted(list_connections(alice)) == connections


def test_call_to_an_idle_phone_connects_when_its_link_returns(lab, fleet):
    alice = start_blocked_phone(fleet, lab.add_wifi())
    bob = add_remote_peer(fleet)
    time.sleep(3)
    alice.wifi.fail()
    call = bob.start_command("call", "alice", "--silent")
    time.sleep(5)
    alice.wifi.restore()
    call.wait_for_event("call_connected")


def test_server_retransmits_to_an_idle_phone_without_backoff(lab, fleet):
    alice = start_blocked_phone(fleet, lab.add_wifi())
    bob = add_remote_peer(fleet)
    time.sleep(3)
    alice.wifi.fail()
    bob.start_command("call", "alice", "--silent")
    time.sleep(8)
    fleet.servers[0].wired.start_capture()
    time.sleep(7)  # Exponential backoff sends one segment in this time.
    packets = fleet.servers[0].wired.read_capture()
    assert sum(each.is_sent and each.protocol == socket.IPPROTO_TCP for each in packets) >= 3


def test_tls_replaces_plain_tcp_that_a_firewall_ends_after_its_first_packets(lab):
    fleet = Fleet(lab, tls_port=443)
    fleet.start_servers()
    bob = add_remote_peer(fleet)
    network = lab.add_wifi()
    insert_forward_rule(
        network, f"tcp dport {SERVER_PORT} ct original packets gt 4 reject with tcp reset"
    )
    alice = start_blocked_phone(fleet, network)
    assert_call_continues(alice.start_call(bob))


@pytest.mark.parametrize("mtu", [1400, 576])
def test_file_crosses_a_path_that_drops_large_segments(lab, fleet, mtu):
    bob = add_remote_peer(fleet)
    alice = start_blocked_phone(fleet, lab.add_wifi(profile=dataclasses.replace(WIFI, mtu=mtu)))
    assert_file_arrives(alice, bob, size_bytes=2_000_000)


def test_connections_from_a_removed_address_are_closed_at_once(lab, fleet):
    network = lab.add_wifi(ipv6=True)
    alice = start_blocked_phone(fleet, network)
    time.sleep(3)
    new_address = IPv4Address(alice.wifi.ipv4) + 100
    alice.wifi.port.routes.append(ip_network(new_address))
    lab.sandbox.configure_ports(alice.wifi.port)
    alice.run_script(f"""ip -batch - <<END
        address del {alice.wifi.ipv4}/24 dev wlan0
        address add {new_address}/24 dev wlan0
        route replace default via {network.gateways[0]} dev wlan0\nEND""")

    def has_only_new_connections():
        sources = [local.partition("%")[0] for local, _ in list_connections(alice)]
        return sources == [str(new_address)] * 3

    # The first stalled request would end the old connections after 3 s.
    wait_until(has_only_new_connections, "connections from the new address", timeout_s=2.8)


def test_paused_server_drops_the_media_that_waited_in_its_tcp_buffer(lab, fleet):
    bob = add_remote_peer(fleet)
    alice = start_blocked_phone(fleet, lab.add_wifi())
    alice.voice_padding_size = PADDING_SIZE
    call = alice.start_call(bob)
    call.wait_for_audio()
    for server in fleet.servers:
        server.process.pause()
    time.sleep(0.5)
    call.stop_talking()
    time.sleep(1)
    bob.lte.start_capture()
    for server in fleet.servers:
        server.process.resume()
    time.sleep(1)
    assert [packet for packet in list_media_packets(bob.lte) if not packet.is_sent] == []


def test_phone_connects_to_other_servers_if_no_home_server_answers(lab):
    fleet = Fleet(lab, 4)
    fleet.start_servers()
    alice = fleet.add_phone("alice", wifi=lab.add_wifi(), start=False)
    alice.wifi.start_capture()
    alice.start()

    def find_home_ips():
        destinations = {packet.destination for packet in alice.wifi.read_capture()}
        ips = {ip for ip, port in destinations if port == SERVER_PORT + 1}
        return ips if len(ips) == 3 else None

    home_ips = wait_until(find_home_ips, "bind requests to the home servers")
    alice.wifi.block_udp()
    alice.process.terminate()
    for server in fleet.servers:
        if server.wired.ipv4 in home_ips:
            server.process.kill()
    alice.start(wait_for="ready")
    wait_until(lambda: list_connections(alice), "a connection to the remaining server")


def test_silent_listeners_notice_a_reset_that_an_outage_dropped(lab, fleet):
    calls = []
    for index in range(4):
        listener = start_blocked_phone(fleet, lab.add_wifi(), f"listener{index}")
        speaker = fleet.add_phone(f"speaker{index}", lte=lab.add_lte())
        calls.append((listener, speaker.start_call(listener, is_talking=False).forward))
    gaps_ms = []
    # Without pings, a gap lasts until the listener's next periodic packet, so the phases vary.
    for silence_s in (11, 3):
        time.sleep(silence_s)
        start_time = time.monotonic()
        for listener, stream in calls:
            listener.wifi.fail()
            stream.sender.start_talking()
            time.sleep(0.6)
            listener.wifi.restore()
        time.sleep(4)
        end_time = time.monotonic() - 0.3
        for _, stream in calls:
            stream.sender.stop_talking()
            gaps_ms.append(stream.get_report(start_time, end_time).gap_ms)
    assert max(gaps_ms) < 2000, gaps_ms
