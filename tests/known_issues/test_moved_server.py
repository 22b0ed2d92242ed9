"""A server with a host name gets a new address, and the phones follow its name."""

import dataclasses
import time
from ipaddress import IPv4Address

import pytest
from groups_support import open_group, start_applications
from operator_support import Operator, can_call, poll_until

from lab import WIRED, Fleet, Nat
from lab.services import NameServer

FRAME_SIZE = 400


def publish_names(name_server, servers):
    """Serve the current address of each of `servers`, and return their host names."""
    name_server.serve({f"{server.name}.test": [server.wired.ipv4] for server in servers})
    return [f"{server.name}.test" for server in servers]


def start_named_fleet(lab, name_server, server_count):
    fleet = Fleet(lab, server_count, get_hosts=lambda servers: publish_names(name_server, servers))
    fleet.start_servers()
    Operator(lab, fleet.directory).wait_for_pool()
    return fleet


def move_nearest_server(lab, name_server, fleet):
    """Move a home of p1 to p4 that is none of p0. Return the new owner of its former address."""
    moved_server = fleet.servers[1]
    host_number = IPv4Address(moved_server.wired.ipv4).packed[-1]
    moved_server.process.terminate()
    moved_server.wired.attach(lab.internet)
    moved_server.start()
    publish_names(name_server, fleet.servers)
    new_owner = lab.add_host("new-owner", wired=lab.internet)
    new_owner.wired.attach(lab.internet, host_number=host_number)
    new_owner.wired.start_capture()
    return new_owner


def start_distant_fleet(lab, name_server, delay_ms):
    """Start six servers, of which all but the second have `delay_ms` to the Internet."""
    fleet = start_named_fleet(lab, name_server, server_count=6)
    for server in fleet.servers[:1] + fleet.servers[2:]:
        server.wired.set_profile(dataclasses.replace(WIRED, delay_ms=delay_ms))
    return fleet


def list_media_times_s(host, start_time):
    return [
        round(packet.time - start_time, 1)
        for packet in host.wired.read_capture()
        if not packet.is_sent and len(packet.payload) > FRAME_SIZE
    ]


@pytest.mark.parametrize("listener_count", [1, 3])
def test_former_address_of_a_server_gets_no_media(lab, listener_count):
    name_server = NameServer(lab)
    fleet = start_distant_fleet(lab, name_server, delay_ms=25)
    new_owner = move_nearest_server(lab, name_server, fleet)
    speaker, *listeners = start_applications(
        [
            fleet.add_phone(f"p{index}", start=False, wifi=lab.add_wifi(Nat.SYMMETRIC))
            for index in range(1 + listener_count)
        ]
    )
    time.sleep(5)  # The phones resolve the names, and bind at the moved server.
    calls = open_group(speaker, listeners)
    time.sleep(2)
    start_time = time.monotonic()
    speaker.run_request("start_talking", calls[speaker.name], frame_size=FRAME_SIZE)
    time.sleep(12)
    for listener in listeners:
        listener.wait_for_audio(speaker)
    assert list_media_times_s(new_owner, start_time) == []


@pytest.mark.parametrize("has_resolved_name", [True, False])
def test_failover_sends_no_media_to_the_former_address(lab, has_resolved_name):
    name_server = NameServer(lab)
    fleet = start_distant_fleet(lab, name_server, delay_ms=15)
    caller = fleet.add_phone("p0", wifi=lab.add_wifi(Nat.SYMMETRIC))
    caller.voice_padding_size = FRAME_SIZE
    time.sleep(1)  # The caller resolves the names.
    new_owner = move_nearest_server(lab, name_server, fleet)
    start_time = time.monotonic()
    callee = fleet.add_phone("p1", wifi=lab.add_wifi(Nat.SYMMETRIC))
    if has_resolved_name:
        caller.process.terminate()
        caller.start()
    time.sleep(6)
    call = caller.start_call(callee)
    time.sleep(3)
    for path in caller.get_peer_status(callee)["paths"]:
        for server in fleet.servers:
            if path["role"] == "active" and path["remote"].startswith(f"{server.wired.ipv4}:"):
                server.process.kill()
    time.sleep(2)
    call.wait_for_audio()
    assert list_media_times_s(new_owner, start_time) == []


@pytest.mark.parametrize(
    "is_restarted", [True, pytest.param(False, marks=pytest.mark.xfail(reason="ops10-5"))]
)
def test_running_server_relays_at_its_new_address(lab, is_restarted):
    name_server = NameServer(lab)
    fleet = start_named_fleet(lab, name_server, server_count=1)
    alice, _ = (fleet.add_phone(name, lte=lab.add_lte(Nat.SYMMETRIC)) for name in ("alice", "bob"))
    (server,) = fleet.servers
    server.wired.attach(lab.internet)
    publish_names(name_server, fleet.servers)
    if is_restarted:
        server.process.terminate()
        server.start()
    assert poll_until(lambda: can_call(alice, "bob"), timeout_s=30)
