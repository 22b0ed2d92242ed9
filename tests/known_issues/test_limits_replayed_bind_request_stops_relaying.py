"""A host without keys replays one old bind request to each of a phone's relays.

The request must be 32,768 to 65,535 requests old, which takes about 6 hours of a session on
two links. The host can shorten that to under a minute by replaying a relay's proof request,
as this test does.

Expected: a replayed datagram changes no state.
"""

import re
import time

import pytest
from limits_support import (
    add_remote_peer,
    fetch_monitoring_page,
    get_max_gap_ms,
    start_script,
)

from lab import wait_until
from lab.link_profile import UNSHAPED

pytestmark = pytest.mark.xfail(reason="limits-23")

BIND_REQUEST, PROOF_REQUEST = b"\x68", b"\x6a"
PROOF_REQUEST_REPLAYER = """
import select, socket, struct, sys
destination_ip, destination_port, payload, *relay_ips = sys.argv[1:]
payload = bytes.fromhex(payload)
datagram = struct.pack("!HHHH", 7401, int(destination_port), 8 + len(payload), 0) + payload
header = struct.pack("!BBHIBBH", 0x45, 0, 0, 0, 64, socket.IPPROTO_UDP, 0)
sender = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_RAW)
while not select.select([sys.stdin], [], [], 0.0005)[0]:
    for relay_ip in relay_ips:
        addresses = socket.inet_aton(relay_ip) + socket.inet_aton(destination_ip)
        sender.sendto(header + addresses + datagram, (destination_ip, 0))
"""
BIND_REQUEST_REPLAYER = """
import socket, sys
socket.socket(type=socket.SOCK_DGRAM).sendto(bytes.fromhex(sys.argv[2]), (sys.argv[1], 7401))
"""


def count_proofs(fleet):
    pages = "".join(fetch_monitoring_page(server, "/metrics") for server in fleet.servers)
    return sum(map(int, re.findall(r"^roamlink_relay_proofs_total (\d+)", pages, re.MULTILINE)))


def measure_gap_ms(lab, fleet, intervening_request_count):
    network = lab.add_wifi(profile=UNSHAPED)
    outsider = lab.add_host("outsider", wifi=network)
    alice = fleet.add_phone("alice", wifi=network, start=False)
    alice.start("--no-tcp-fallback")
    alice.wifi.start_capture()
    bob = add_remote_peer(fleet)
    time.sleep(6)
    call = bob.start_call(alice)
    # A restarted relay sends a proof request.
    fleet.servers[0].process.kill()
    fleet.servers[0].start()
    time.sleep(6)
    packets = alice.wifi.read_capture()
    bind_requests = {
        packet.destination[0]: packet.payload
        for packet in packets
        if packet.payload.startswith(BIND_REQUEST)
    }
    proof_request = next(each for each in packets if each.payload.startswith(PROOF_REQUEST))

    arguments = (*proof_request.destination, proof_request.payload.hex(), *bind_requests)
    replayer = start_script(outsider, PROOF_REQUEST_REPLAYER, *arguments)
    deadline = time.monotonic() + 70
    while count_proofs(fleet) < intervening_request_count and time.monotonic() < deadline:
        time.sleep(2)
    replayer.close_stdin()
    wait_until(lambda: not replayer.is_running, "the end of the replays")
    call.wait_for_audio()

    replay_time = time.monotonic()
    for relay_ip, payload in bind_requests.items():
        start_script(outsider, BIND_REQUEST_REPLAYER, relay_ip, payload.hex()).wait_for_success()
    time.sleep(6)
    return get_max_gap_ms(call, replay_time)


def test_bind_request_replayed_after_33500_others_causes_no_gap(lab, fleet):
    assert measure_gap_ms(lab, fleet, intervening_request_count=33_500) <= 300
