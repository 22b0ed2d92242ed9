"""A `doctor` between a crash of `up` and its restart removes the phone from its group call.

Expected: a member that restarts "is invited again until it answers".
"""

import time

import pytest
from clients_support import add_phones, start_up

pytestmark = pytest.mark.xfail(reason="api-4")


def check_rejoin(lab, fleet, *, runs_doctor):
    alice, bob, carol = add_phones(lab, fleet, "alice", "bob", "carol")
    bob_up = start_up(bob)
    start_up(carol)
    alice.start_command("call", "bob", "carol", "--silent")
    bob_up.wait_for_event("incoming_call")
    time.sleep(1)
    bob_up.kill()
    if runs_doctor:
        bob.run_command("doctor")
    else:
        time.sleep(4)
    start_up(bob).wait_for_event("incoming_call", timeout_s=50)


def test_member_rejoins_after_doctor(lab, fleet):
    check_rejoin(lab, fleet, runs_doctor=True)
