"""An invitation's connect timeout ends the member's group call as if the owner had closed it.

alice and bob have a call. bob's uplink fails for 13 s, and meanwhile alice opens a group
call.

Expected: bob gets one `IncomingCall`, and his group call is held and continues. If he
declines, he is not invited again.
"""

import time

import pytest
from groups_support import add_application

from lab import Direction

pytestmark = pytest.mark.xfail(reason="core-3")


def invite_during_outage(lab, fleet, outage_s, declines):
    alice, bob = (add_application(fleet, name, lte=lab.add_lte()) for name in ("alice", "bob"))
    alice.wait_for_event("CallConnected", call=alice.run_request("open_call", peer="bob"))
    time.sleep(1)
    failure_time = bob.phone.lte.fail(Direction.UPLINK)
    alice.run_request("open_group_call", members=["bob"])
    call = bob.wait_for_event("IncomingCall", failure_time)["call"]
    if declines:
        bob.run_request("decline", call)
    time.sleep(outage_s)
    bob.phone.lte.restore()
    time.sleep(5)
    reasons = [event["reason"] for event in bob.get_events("CallClosed")]
    incoming_count = len(bob.get_events("IncomingCall", failure_time))
    assert (reasons, incoming_count) == (["declined"] if declines else [], 1)


def test_group_call_stays_open(lab, fleet):
    invite_during_outage(lab, fleet, outage_s=13, declines=False)


def test_declined_group_call_does_not_ring_again(lab, fleet):
    invite_during_outage(lab, fleet, outage_s=13, declines=True)
