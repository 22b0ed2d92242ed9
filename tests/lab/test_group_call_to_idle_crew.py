"""The NAT of two idle phones rebinds just before a group call to them.

Expected: the call connects, as a call to one of them does.
"""

import time

from lab import Nat, wait_until


def test_group_call_connects_after_the_members_rebind(lab, fleet):
    alice = fleet.add_phone("alice", lte=lab.add_lte(Nat.SYMMETRIC))
    tower = lab.add_lte(Nat.SYMMETRIC)
    for name in ("bob", "carol"):
        fleet.add_phone(name, lte=tower)
    time.sleep(3)
    tower.rebind_nat(change_address=True)
    process = alice.start_command("call", "bob", "carol", "--silent")
    wait_until(
        lambda: process.get_events("call_connected") or not process.is_running, "a result", 45
    )
    assert process.get_events("call_connected"), process.events
