"""A member that hangs up during an outage and then restarts is invited again.

Its departure is kept only in memory, and the owner never learned of it.
"""

import time

import pytest
from groups_support import add_application, open_group

pytestmark = pytest.mark.xfail(reason="groups-5")


def count_invitations(lab, fleet, restarts):
    alice, bob, carol = (
        add_application(fleet, name, lte=lab.add_lte()) for name in ("alice", "bob", "carol")
    )
    calls = open_group(alice, [bob, carol])
    failure_time = carol.phone.lte.fail()
    carol.run_request("close", calls["carol"])
    if restarts:
        carol.process.kill()
    carol.phone.lte.restore()
    if restarts:
        carol.start()
    time.sleep(15)
    return len(carol.get_events("IncomingCall", failure_time))


def test_member_that_left_stays_out_after_a_restart(lab, fleet):
    assert count_invitations(lab, fleet, restarts=True) == 0
