"""An idle phone behind a gateway cannot be called for 20 s after that gateway stops or restarts.

Expected: a phone without an uplink at once gets a link through a crewmate and stays
reachable, and a call to it connects.
"""

import time

import pytest

pytestmark = pytest.mark.xfail(reason="groups-11")


def run_call(lab, fleet, fault):
    mesh = lab.add_mesh()
    bob = fleet.add_phone("bob", wifi=lab.add_wifi())
    carol = fleet.add_phone("carol", mesh=mesh, lte=lab.add_lte())
    dave = fleet.add_phone("dave", mesh=mesh, lte=lab.add_lte(), start=False)
    fleet.add_phone("alice", mesh=mesh)
    dave.start()
    time.sleep(1)

    if fault == "loses_uplink":
        carol.lte.set_down()
    else:
        carol.process.terminate()
    if fault == "restarts":
        carol.start()
    time.sleep(1)

    call = bob.start_command("call", "alice", "--silent", "--duration=1")
    call.wait_for_exit(60)
    assert call.get_events("call_connected"), call.get_events("call_closed")


@pytest.mark.parametrize("fault", ["stops", "restarts"])
def test_idle_phone_is_reachable_after_its_gateway_ends(lab, fleet, fault):
    run_call(lab, fleet, fault)
