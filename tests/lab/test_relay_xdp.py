"""The relay forwards through AF_XDP sockets, and leaves all other traffic to the kernel."""

import filecmp
import os
import random
import time

import pytest
from call_checks import assert_call_continues

from lab import Fleet, Nat
from lab.fleet import SERVER_PORT
from lab.process import wait_until
from lab.sandbox import find_program

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="XDP needs root outside user namespaces")

RELAY_PORT = SERVER_PORT + 1


def start_xdp_servers(fleet, *options):
    for server in fleet.servers:
        server.start("--relay-xdp=eth0", *options)


def add_relayed_phones(lab, fleet, *, ipv6=False):
    tower = lab.add_lte(Nat.SYMMETRIC, ipv4=not ipv6, ipv6=ipv6)
    return [fleet.add_phone(name, lte=tower) for name in ("alice", "bob")]


@pytest.mark.parametrize("ipv6", [False, True])
def test_call_and_file_bypass_the_udp_sockets(lab, tmp_path, ipv6):
    fleet = Fleet(lab, use_ipv6=ipv6)
    for server in fleet.servers:
        server.run_script(f"""
            nft add table inet test
            nft add chain inet test input '{{ type filter hook input priority 0; }}'
            nft add chain inet test output '{{ type filter hook output priority 0; }}'
            nft add rule inet test input udp dport {RELAY_PORT} drop
            nft add rule inet test output udp sport {RELAY_PORT} drop
        """)
    start_xdp_servers(fleet, "--relay-threads=1")
    alice, bob = add_relayed_phones(lab, fleet, ipv6=ipv6)
    call = alice.start_call(bob)
    source_path = tmp_path / "map.bin"
    source_path.write_bytes(random.Random(1).randbytes(500_000))
    alice.start_transfer(bob, source_path).wait_for_success()
    assert filecmp.cmp(source_path, bob.receive_directory / "map.bin", shallow=False)
    assert_call_continues(call)
    alice.wait_for_path(bob, is_relayed=True, role="active")


def test_threads_share_one_queue_and_start_again_after_a_kill(lab):
    fleet = Fleet(lab)
    start_xdp_servers(fleet, "--relay-threads=3")
    alice, bob = add_relayed_phones(lab, fleet)
    call = alice.start_call(bob)
    assert_call_continues(call)
    for server in fleet.servers:
        server.process.kill()
        server.start("--relay-xdp=eth0", "--relay-threads=3")
    assert_call_continues(call)


@pytest.mark.parametrize(
    ("interface", "cause"), [("absent0", "no such interface"), ("lo", "not an Ethernet interface")]
)
def test_unsuitable_interface_is_an_error(lab, interface, cause):
    (server,) = Fleet(lab, 1).servers
    process = server.start_process(
        find_program("roamlink-server"),
        f"--state-dir={server.state_directory}",
        f"--relay-xdp={interface}",
    )
    assert process.wait_for_exit() == 1
    assert cause in process.stderr_path.read_text()


def test_idle_phone_is_reachable_after_the_router_changes_its_mac_address(lab):
    router = lab.add_host("edge", wired=lab.internet)
    fleet = Fleet(lab, 1, get_hosts=lambda servers: [router.wired.ipv4])
    (server,) = fleet.servers
    server.wired.set_down()
    # The lab's own links have no ARP, so a plain veth pair joins the server to its router.
    lab.sandbox.run_script("ip link add lan0 netns edge type veth peer name eth1 netns server1")
    router.run_script(f"""
        ip address add 10.9.0.1/24 dev lan0; ip link set lan0 up; ethtool -K lan0 tx off
        echo 1 | tee /proc/sys/net/ipv4/ip_forward /proc/sys/net/ipv4/conf/lan0/arp_notify
        nft add table ip nat
        nft add chain ip nat inbound '{{ type nat hook prerouting priority dstnat; }}'
        nft add chain ip nat outbound '{{ type nat hook postrouting priority srcnat; }}'
        nft add rule ip nat inbound iifname eth0 dnat to 10.9.0.2
        nft add rule ip nat outbound oifname eth0 snat to {router.wired.ipv4}
    """)
    server.run_script("""
        ip address add 10.9.0.2/24 dev eth1; ip link set eth1 up; ethtool -K eth1 tx off
        ip route add default via 10.9.0.1
    """)
    server.start("--relay-threads=1", "--relay-xdp=eth1")
    alice, _ = add_relayed_phones(lab, fleet)
    time.sleep(2)
    router.run_script("ip link set lan0 address 02:00:00:00:09:02")
    time.sleep(1)
    alice.start_command("call", "bob", "--silent").wait_for_event("call_connected")


def test_paused_relay_answers_only_new_requests(lab):
    fleet = Fleet(lab, 1)
    start_xdp_servers(fleet, "--relay-threads=1")
    (server,) = fleet.servers
    client = lab.add_host("client", wired=lab.internet)
    client.wired.start_capture()

    def send_stun_request(transaction_id):
        header = r"\x00\x01\x00\x00\x21\x12\xa4\x42"
        destination = f"/dev/udp/{server.wired.ipv4}/{RELAY_PORT}"
        client.run_script(f"""bash -c 'printf "{header}{transaction_id}" > {destination}'""")

    def list_answered_ids():
        send_stun_request("after resume")
        packets = client.wired.read_capture()
        return {each.payload[8:20] for each in packets if each.source[1] == RELAY_PORT}

    server.process.pause()
    time.sleep(0.1)
    send_stun_request("during pause")
    time.sleep(0.5)
    server.process.resume()
    assert wait_until(list_answered_ids, "a STUN response") == {b"after resume"}
