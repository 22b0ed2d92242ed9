"""TCP and TLS fallback."""

import socket
import time

import pytest
from call_checks import assert_call_continues
from network_checks import add_remote_peer, assert_call_and_files_continue, get_link_names

from lab import Fleet, wait_until
from lab.fleet import SERVER_PORT
from lab.sandbox import find_program

TLS_PORT = 443
TLS_HANDSHAKE_RECORD = 22


def add_blocked_phone(fleet, name="alice"):
    phone = fleet.add_phone(name, wifi=fleet.lab.add_wifi(), start=False)
    phone.wifi.block_udp()
    return phone


def start_phone(phone):
    phone.start()
    ready, registered = (phone.process.get_events(name)[0] for name in ("ready", "registered"))
    print(f"{phone.name}: registered after {registered['lab_time'] - ready['lab_time']:.2f} s")


def count_tcp_packets(link):
    return sum(packet.protocol == socket.IPPROTO_TCP for packet in link.read_capture())


def test_first_start_uses_tcp_and_returns_to_udp(fleet):
    bob = add_remote_peer(fleet)
    alice = add_blocked_phone(fleet)
    start_phone(alice)
    call = alice.start_call(bob)
    assert_call_and_files_continue(call)
    alice.wait_for_path(bob, link="wlan0/tcp", role="active")

    unblock_time = alice.wifi.unblock_udp()
    wait_until(lambda: get_link_names(alice) == ["wlan0"], "the TCP link to end")
    print(f"back on UDP after {time.monotonic() - unblock_time:.1f} s")
    assert_call_and_files_continue(call)
    print("gaps:", [stream.get_report(unblock_time).gap_ms for stream in call.streams])
    assert alice.run_script("ss -Htn state established") == ""


@pytest.mark.parametrize("rate_kbit_s", [10, 32])
def test_call_uses_tcp_while_udp_is_throttled(lab, fleet, rate_kbit_s):
    tower = lab.add_lte()
    limit = f"meta l4proto udp limit rate over {rate_kbit_s * 125} bytes/second burst 1500 bytes"
    tower.router.run_script(f"""nft 'table inet throttle {{ chain forward {{
        type filter hook forward priority 0; iifname lan {limit} drop; iifname wan {limit} drop;
    }}; }}'""")
    bob = fleet.add_phone("bob", wifi=lab.add_wifi())
    alice = fleet.add_phone("alice", lte=tower)
    call = alice.start_call(bob)
    alice.wait_for_path(bob, link=f"{alice.lte.name}/tcp", role="active")
    assert_call_continues(call)

    tower.router.run_script("nft delete table inet throttle")
    wait_until(lambda: get_link_names(alice) == [alice.lte.name], "the TCP link to end")
    assert_call_continues(call)


def test_call_continues_when_udp_becomes_blocked_at_both_ends(lab, fleet):
    alice, bob = (fleet.add_phone(name, wifi=lab.add_wifi()) for name in ("alice", "bob"))
    call = alice.start_call(bob)
    call.wait_for_audio()
    block_time = alice.wifi.block_udp()
    bob.wifi.block_udp()
    alice.wait_for_path(bob, link="wlan0/tcp", role="active")
    assert_call_and_files_continue(call)
    print("gaps:", [stream.get_report(block_time).gap_ms for stream in call.streams])


def test_wired_link_without_udp_carries_calls_and_files(lab, fleet):
    bob = add_remote_peer(fleet)
    alice = fleet.add_phone("alice", wired=lab.add_wifi(), start=False)
    alice.wired.block_udp()
    alice.start()
    assert_call_and_files_continue(bob.start_call(alice))


def test_firewall_that_admits_only_tls(lab):
    fleet = Fleet(lab, tls_port=TLS_PORT)
    fleet.start_servers()
    bob = add_remote_peer(fleet)
    alice = add_blocked_phone(fleet)
    alice.wifi.network.router.run_script(
        f"nft insert rule inet router forward iifname lan tcp dport != {TLS_PORT} drop"
    )
    alice.wifi.start_capture()
    start_phone(alice)
    assert_call_and_files_continue(bob.start_call(alice))
    payloads = [
        packet.payload
        for packet in alice.wifi.read_capture()
        if packet.destination[1] == TLS_PORT and packet.payload
    ]
    assert payloads[0][0] == TLS_HANDSHAKE_RECORD
    assert not any(b"roamlink" in payload for payload in payloads)


@pytest.mark.parametrize("open_port", [SERVER_PORT, TLS_PORT])
def test_phone_registers_after_every_server_was_replaced_at_its_address(lab, open_port):
    fleet = Fleet(lab, tls_port=TLS_PORT)
    fleet.start_servers()
    operator = lab.add_host("operator", wired=lab.internet)

    def run_pool_command(*arguments):
        operator.start_process(
            find_program("roamlink"), "pool", *arguments, "--fleet-dir", fleet.directory
        ).wait_for_success(60)

    alice = add_blocked_phone(fleet)
    alice.wifi.network.router.run_script(
        f"nft insert rule inet router forward iifname lan tcp dport != {open_port} drop"
    )
    alice.start()
    wait_until((alice.state_directory / "cache" / "pool-keys-1").exists, "the cached pool keys")
    alice.process.terminate()
    for server in fleet.servers:
        name = f"new-{server.name}"
        run_pool_command("remove", server.name)
        server.process.terminate()
        run_pool_command(
            "add", "--no-wait", f"{name}={server.wired.ipv4}:{SERVER_PORT},tls_port={TLS_PORT}"
        )
        server.state_directory = fleet.directory / "servers" / name
        server.start()
        run_pool_command("finish")
    start_phone(alice)


@pytest.mark.parametrize("stall_s", [1.5, 6])
def test_stalled_stream_carries_no_backlog(fleet, stall_s):
    bob = add_remote_peer(fleet)
    alice = add_blocked_phone(fleet)
    alice.start()
    call = alice.start_call(bob)
    call.wait_for_audio()
    stall_time = alice.wifi.fail()
    time.sleep(stall_s)
    restore_time = alice.wifi.restore()
    assert_call_continues(call)
    for stream in call.streams:
        print(f"{stream.name}: gap after the stall {stream.get_report(restore_time).gap_ms} ms")
        assert len(stream.get_report(stall_time, restore_time - 0.5).delays_ms) == 0


def test_server_crash_moves_tcp_call_to_another_server(fleet):
    bob = add_remote_peer(fleet)
    alice = add_blocked_phone(fleet)
    alice.start()
    call = alice.start_call(bob)
    for server in fleet.servers:
        server.process.kill()
        assert_call_continues(call)
        server.start()


def test_working_udp_link_opens_no_tcp_connection_when_a_server_is_down(lab, fleet):
    bob = add_remote_peer(fleet)
    alice = fleet.add_phone("alice", wifi=lab.add_wifi())
    call = alice.start_call(bob)
    alice.wifi.start_capture()
    for server in fleet.servers:
        server.process.pause()
        time.sleep(2)
        server.process.resume()
        time.sleep(1)
    assert_call_continues(call)
    assert count_tcp_packets(alice.wifi) == 0
