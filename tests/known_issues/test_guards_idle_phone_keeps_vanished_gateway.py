"""An idle phone keeps a gateway that has vanished silently until its next burst.

Expected: a call to it connects, since another crewmate has an uplink.
"""

import time

import pytest

pytestmark = pytest.mark.xfail(reason="groups-11")


def test_idle_phone_is_reachable_after_its_gateway_crashes(lab, fleet):
    mesh = lab.add_mesh()
    bob = fleet.add_phone("bob", wifi=lab.add_wifi())
    carol = fleet.add_phone("carol", mesh=mesh, lte=lab.add_lte())
    dave = fleet.add_phone("dave", mesh=mesh, lte=lab.add_lte(), start=False)
    fleet.add_phone("alice", mesh=mesh)
    dave.start()
    time.sleep(1)
    carol.process.kill()
    call = bob.start_command("call", "alice", "--silent", "--duration=1")
    call.wait_for_exit(60)
    assert call.get_events("call_connected"), call.get_events("call_closed")
