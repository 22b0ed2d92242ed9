"""A private call to a group's owner leaves the group if `--allow-caller` excludes its members."""

import time

import pytest


@pytest.mark.parametrize(
    "allowed_callers",
    [
        pytest.param("alice", marks=pytest.mark.xfail(reason="fix19-2", raises=AssertionError)),
        "alice,carol",
    ],
)
def test_private_call_does_not_leave_the_group(alice, bob, carol, allowed_callers):
    alice.start_up()
    carol.start_up()
    up = bob.start_up(f"--allow-caller={allowed_callers}")
    group_call = alice.start_call("bob", "carol", "--silent")
    up.wait_for_event("incoming_call")
    bob.run_command("call", "alice", "--silent", "--duration=7")
    time.sleep(1)
    group_id = group_call.get_events("call_connected")[0]["call"]
    assert group_id not in {event["call"] for event in group_call.get_events("call_closed")}
