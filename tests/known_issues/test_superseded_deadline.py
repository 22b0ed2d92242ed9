"""A deadline that its own end has replaced does not apply after a one-way outage.

Expected: both ends last set 400 ms or 300 ms, so a path of 50 ms carries the call.
"""

import time

import pytest
from groups_support import add_application

from lab import Direction


@pytest.mark.parametrize("muted_name", ["alice", "bob"])
def test_replaced_deadline_does_not_apply(lab, fleet, muted_name):
    alice, bob = (add_application(fleet, name, lte=lab.add_lte()) for name in ("alice", "bob"))
    calls = {alice: alice.run_request("open_call", peer="bob")}
    calls[bob] = bob.wait_for_event("IncomingCall")["call"]
    alice.run_request("start_talking", calls[alice])
    bob.wait_for_audio(alice)
    muted_end, other_end = (alice, bob) if muted_name == "alice" else (bob, alice)
    muted_end.phone.lte.fail(Direction.UPLINK)
    for end, deadline_s in ((muted_end, 0.4), (other_end, 0.04), (other_end, 0.3)):
        end.run_request("set_deadline", calls[end], deadline_s=deadline_s)
        time.sleep(0.3)
    restore_time = muted_end.phone.lte.restore()
    time.sleep(5)
    assert len(bob.get_frames(alice, restore_time + 2)) > 0
