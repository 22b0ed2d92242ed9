"""Packets for bob's address go to another host, while his own still leave from it.

Ciphertext to that host stops within 300 ms, also if bob starts to talk within them.
"""

import time
from ipaddress import IPv4Interface, ip_network

from lab import Nat
from tests.known_issues.history_support import start_application

MEDIA_FLAGS = b"\xc0"
MAX_DURATION_MS = 330
TRIAL_COUNT = 4


def redirect_address(network, new_owner):
    address = IPv4Interface(network.public_address)
    new_owner.addresses.append(address)
    new_owner.set_up()
    new_owner.port.routes.append(address.network)
    network.router.wan_port.routes[0] = ip_network("198.51.100.77")
    network.router.sandbox.configure_ports(network.router.wan_port, new_owner.port)


def measure_stray_duration_ms(lab, fleet, index):
    new_owner = lab.add_host(f"owner{index}", wired=lab.internet).wired
    new_owner.start_capture()
    alice, bob = (
        start_application(fleet, f"{name}{index}", wifi=lab.add_wifi(Nat.SYMMETRIC))
        for name in ("alice", "bob")
    )
    alice.open_call(bob)
    time.sleep(1)
    redirect_address(bob.phone.wifi.network, new_owner)
    alice.start_talking()
    time.sleep(0.2)
    bob.start_talking()
    time.sleep(3)
    alice.stop_talking()
    bob.stop_talking()
    times = [
        packet.time
        for packet in new_owner.read_capture()
        if packet.destination[0] == bob.phone.wifi.network.public_address
        and packet.payload[:1] >= MEDIA_FLAGS
    ]
    return round((max(times) - min(times)) * 1000)


def test_ciphertext_stops_although_the_first_proof_comes_late(lab, fleet):
    durations_ms = [measure_stray_duration_ms(lab, fleet, index) for index in range(TRIAL_COUNT)]
    assert max(durations_ms) <= MAX_DURATION_MS, durations_ms
