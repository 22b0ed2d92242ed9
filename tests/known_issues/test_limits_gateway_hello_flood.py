"""A host without keys sends a gateway 3,000 malformed tunnel hellos of 42 bytes per second.

500 per second usually suffice. The phone's UDP port is the source port of its beacons.

Expected: an unauthenticated flood stops no call, and a phone without an uplink gets a `via-`
link.
"""

import time

import pytest
from limits_support import add_remote_peer, assert_call_connects, start_datagram_flood

pytestmark = pytest.mark.xfail(reason="limits-16")

GATEWAY_PORT = 40000
MALFORMED_HELLO = b"\x4b\x02" + b"\x11" * 40


def call_through_gateway(lab, fleet, payload):
    mesh = lab.add_mesh()
    bob = add_remote_peer(fleet)
    gateway = fleet.add_phone("gateway", lte=lab.add_lte(), mesh=mesh, start=False)
    gateway.start(f"--port={GATEWAY_PORT}")
    outsider = lab.add_host("outsider", mesh=mesh)
    start_datagram_flood(outsider, "mesh0", (gateway.mesh.ipv4, GATEWAY_PORT), payload, 3000)
    time.sleep(2)
    for name in ("alice", "carol", "dave"):  # One phone can get a token by chance.
        phone = fleet.add_phone(name, mesh=mesh, start=False)
        phone.start("--no-gateway", wait_for="ready")
        assert_call_connects(phone, bob).hang_up()


def test_calls_connect_during_a_flood_of_malformed_hellos(lab, fleet):
    call_through_gateway(lab, fleet, MALFORMED_HELLO)
