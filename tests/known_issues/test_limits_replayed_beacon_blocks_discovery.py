"""A host without keys replays one overheard beacon 2,000 times per second on a mesh.

500 per second usually suffice. The beacon is of a phone that is no longer running.

Expected: replays change no state, and two phones on the mesh connect with no server.
"""

import time

import pytest
from limits_support import assert_call_connects, start_datagram_flood

from lab import Fleet, wait_until

pytestmark = pytest.mark.xfail(reason="limits-17")

BEACON_GROUP = ("239.255.82.76", 47474)
ANNOUNCEMENT_KIND = 0


def capture_announcement(fleet, mesh, outsider):
    outsider.mesh.start_capture()
    phone = fleet.add_phone("zoe", mesh=mesh, start=False)
    phone.start(wait_for="ready")

    def list_announcements():
        return [
            packet.payload
            for packet in outsider.mesh.read_capture()
            if packet.destination == BEACON_GROUP and packet.payload[2] == ANNOUNCEMENT_KIND
        ]

    announcement = wait_until(list_announcements, "an announcement")[0]
    phone.process.terminate()
    return announcement


def call_during_flood(lab, *, has_valid_tag):
    fleet = Fleet(lab)
    mesh = lab.add_mesh()
    outsider = lab.add_host("outsider", mesh=mesh)
    beacon = capture_announcement(fleet, mesh, outsider)
    phones = [fleet.add_phone(name, mesh=mesh, start=False) for name in ("alice", "bob")]
    for phone in phones:
        phone.start(wait_for="ready")
    payload = beacon if has_valid_tag else beacon[:-1] + bytes([beacon[-1] ^ 1])
    start_datagram_flood(outsider, "mesh0", BEACON_GROUP, payload, 2000)
    time.sleep(3)
    assert_call_connects(*phones)


def test_call_connects_during_a_flood_of_replayed_beacons(lab):
    call_during_flood(lab, has_valid_tag=True)
