"""A deadline change applies also if it equals a change that the peer made earlier in the outage."""

import time

import pytest
from groups_support import add_application


@pytest.mark.parametrize("first_deadline_s", [0.04, 0.041])
def test_shorter_concurrent_deadline_applies(lab, fleet, first_deadline_s):
    alice, bob = (add_application(fleet, name, lte=lab.add_lte()) for name in ("alice", "bob"))
    alice_call = alice.run_request("open_call", peer="bob")
    bob_call = bob.wait_for_event("IncomingCall")["call"]
    alice.run_request("start_talking", alice_call)
    bob.wait_for_audio(alice)
    alice.phone.lte.fail()
    for deadline_s in (first_deadline_s, 0.4):
        alice.run_request("set_deadline", alice_call, deadline_s=deadline_s)
        time.sleep(1)
    bob.run_request("set_deadline", bob_call, deadline_s=0.04)
    restore_time = alice.phone.lte.restore()
    time.sleep(5)
    # The path takes 50 ms, so every delivered frame is late.
    assert len(bob.get_frames(alice, restore_time + 2)) == 0
