"""An idle phone is unreachable after its only NAT rebinds.

Expected: a call to a phone that is online connects.
"""

import time

import pytest
from history_support import start_application

from lab import wait_until

pytestmark = pytest.mark.xfail(reason="known-8")


def get_call_outcome(lab, fleet, rebinds):
    alice, bob = (start_application(fleet, name, lte=lab.add_lte()) for name in ("alice", "bob"))
    time.sleep(3)
    if rebinds:
        bob.phone.lte.network.rebind_nat()
    alice.run_command("open_call", peer="bob", label="call")
    event = wait_until(
        lambda: alice.get_events("CallConnected") + alice.get_events("CallClosed"), "an outcome", 45
    )[0]
    return event.get("reason", "connected")


def test_call_connects_after_the_callee_rebinds(lab, fleet):
    assert get_call_outcome(lab, fleet, rebinds=True) == "connected"
