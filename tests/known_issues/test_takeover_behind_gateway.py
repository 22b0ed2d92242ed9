"""Ciphertext reaches the new owner of a gateway's, a client's or a server's address for too long.

Expected (P1): it stops within 300 ms of the first unanswered media, and within 5 s of the change.
"""

import time

from lab import Fleet, Nat

PADDING_SIZE = 700
"""No control packet of a call is this large, so every larger packet carries media."""
MAX_STRAY_DURATION_MS = 300 + 40
"""The promise, and a margin for the scheduling of a busy machine."""


def start_padded_call(caller, callee):
    caller.voice_padding_size = callee.voice_padding_size = PADDING_SIZE
    caller.start_call(callee).wait_for_audio()
    time.sleep(3)


def measure_stray_duration_ms(lab, link, capture_duration_s=3):
    """Give the address of `link` to a new host, and return for how long that host gets media."""
    owner_link = lab.add_host("owner").add_link("eth0", link.network)
    owner_link.start_capture()
    owner_link.port.routes, link.port.routes = link.port.routes, []
    lab.sandbox.configure_ports(link.port, owner_link.port)
    time.sleep(capture_duration_s)
    times = [
        packet.time
        for packet in owner_link.read_capture()
        if packet.destination[0] == link.ipv4 and len(packet.payload) > PADDING_SIZE
    ]
    if not times:
        raise RuntimeError(f"no media was in flight to {link.ipv4} at the takeover")
    duration_ms = (times[-1] - times[0]) * 1000
    print(f"{len(times)} media packets in {duration_ms:.0f} ms")
    return duration_ms


def start_call_through_gateways(lab, fleet, gateway_count):
    mesh = lab.add_mesh()
    gateways = [
        fleet.add_phone(f"gateway{index}", lte=lab.add_lte(), mesh=mesh)
        for index in range(gateway_count)
    ]
    alice = fleet.add_phone("alice", mesh=mesh)
    start_padded_call(alice, fleet.add_phone("bob", wifi=lab.add_wifi()))
    return alice, gateways


def start_relayed_call(lab, fleet):
    """Return the server whose relay carries the caller's frames."""
    alice, bob = (fleet.add_phone(name, lte=lab.add_lte(Nat.SYMMETRIC)) for name in ("a", "b"))
    start_padded_call(alice, bob)
    path = next(each for each in alice.get_peer_status(bob)["paths"] if each["role"] == "active")
    return next(each for each in fleet.servers if path["remote"].startswith(f"{each.wired.ipv4}:"))


def test_media_to_the_former_address_of_a_gateway_stops(lab, fleet):
    _, (gateway,) = start_call_through_gateways(lab, fleet, gateway_count=1)
    assert measure_stray_duration_ms(lab, gateway.mesh) <= MAX_STRAY_DURATION_MS


def test_media_to_the_former_address_of_the_only_server_stops(lab):
    fleet = Fleet(lab, server_count=1)
    fleet.start_servers()
    server = start_relayed_call(lab, fleet)
    duration_ms = measure_stray_duration_ms(lab, server.wired, capture_duration_s=7)
    assert duration_ms <= MAX_STRAY_DURATION_MS


def test_media_to_the_former_address_of_a_client_with_two_gateways_stops(lab, fleet):
    alice, _ = start_call_through_gateways(lab, fleet, gateway_count=2)
    assert measure_stray_duration_ms(lab, alice.mesh) <= MAX_STRAY_DURATION_MS


def test_media_to_the_former_address_of_a_phone_with_a_standby_on_its_wifi_stops(lab, fleet):
    wifi = lab.add_wifi(Nat.SYMMETRIC)
    fleet.add_phone("gateway", wifi=wifi, lte=lab.add_lte())
    alice = fleet.add_phone("alice", wifi=wifi)
    start_padded_call(fleet.add_phone("bob", wifi=lab.add_wifi(Nat.SYMMETRIC)), alice)
    assert measure_stray_duration_ms(lab, alice.wifi) <= MAX_STRAY_DURATION_MS


def test_media_to_the_former_address_of_a_client_with_one_gateway_stops(lab, fleet):
    alice, _ = start_call_through_gateways(lab, fleet, gateway_count=1)
    assert measure_stray_duration_ms(lab, alice.mesh) <= MAX_STRAY_DURATION_MS


def test_media_to_the_former_address_of_one_of_three_servers_stops(lab, fleet):
    server = start_relayed_call(lab, fleet)
    assert measure_stray_duration_ms(lab, server.wired) <= MAX_STRAY_DURATION_MS


def test_media_to_the_former_address_of_a_peer_on_the_mesh_stops(lab, fleet):
    mesh = lab.add_mesh()
    bob = fleet.add_phone("bob", lte=lab.add_lte(), mesh=mesh)
    alice = fleet.add_phone("alice", lte=lab.add_lte(), mesh=mesh, start=False)
    alice.start("--no-gateway")
    start_padded_call(alice, bob)
    assert measure_stray_duration_ms(lab, bob.mesh) <= MAX_STRAY_DURATION_MS
