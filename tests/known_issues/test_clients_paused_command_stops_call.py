"""Pausing `status --watch` or `send` (Ctrl-Z) silences the call of another command.

Expected: "a paused command or a blocked stdout never delays a frame".
"""

import time

import pytest
from clients_support import add_phones, start_up

from lab import wait_until

pytestmark = pytest.mark.xfail(reason="clients-27")


def is_call_held(lab, fleet, is_caller_up):
    alice, bob = add_phones(lab, fleet, "alice", "bob")
    callee = start_up(bob)
    if is_caller_up:
        start_up(alice)
    watch = alice.start_command("status", "--watch")
    wait_until(lambda: watch.events, "the first status")
    alice.start_command("call", "bob", "--silent").wait_for_event("call_connected")
    watch.pause()
    time.sleep(10)
    watch.resume()
    return bool(callee.get_events("call_held"))


def test_paused_first_command_does_not_hold_a_call(lab, fleet):
    assert not is_call_held(lab, fleet, is_caller_up=False)
