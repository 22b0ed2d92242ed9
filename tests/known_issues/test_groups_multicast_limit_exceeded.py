"""A mesh carries over twice the documented multicast rate when group members go out of range.

Expected: a link's multicasts stay below 30 per second after a burst of 200.
"""

import time

import pytest
from groups_support import Application, open_group

from lab import Fleet

pytestmark = pytest.mark.xfail(reason="groups-13")

BEACON_GROUP = "239.255.82.76"
MULTICASTS_PER_S = 30
BURST_COUNT = 200
MEASUREMENT_S = 30


def run_call(lab, absent_count):
    fleet = Fleet(lab)  # Its servers never start.
    mesh = lab.add_mesh()
    phones = [fleet.add_phone(f"crew{index:02}", mesh=mesh, start=False) for index in range(14)]
    owner, *members = (Application(phone, "ready") for phone in phones)
    open_group(owner, members)
    time.sleep(2)

    owner.phone.mesh.start_capture()
    for phone in phones[len(phones) - absent_count :]:
        phone.mesh.fail()
    time.sleep(MEASUREMENT_S)
    packets = owner.phone.mesh.read_capture()
    multicast_count = sum(packet.destination[0] == BEACON_GROUP for packet in packets)
    assert multicast_count <= BURST_COUNT + MULTICASTS_PER_S * (MEASUREMENT_S + 1)


def test_multicast_rate_stays_within_the_limit_with_members_out_of_range(lab):
    run_call(lab, absent_count=3)
