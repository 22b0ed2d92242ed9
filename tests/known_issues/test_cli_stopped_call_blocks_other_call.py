"""A stopped `call` that started the Endpoint blocks another command's call."""

import pytest
from clients_support import add_phones, start_up

pytestmark = pytest.mark.xfail(reason="clients-27")


def check_second_call(lab, fleet, is_caller_up):
    alice, bob = add_phones(lab, fleet, "alice", "bob")
    start_up(bob)
    if is_caller_up:
        start_up(alice)
    first = alice.start_command("call", "bob", "--silent")
    first.wait_for_event("call_connected")
    first.pause()
    alice.start_command("call", "bob", "--silent").wait_for_event("call_connected", timeout_s=10)


def test_second_call_connects(lab, fleet):
    check_second_call(lab, fleet, is_caller_up=False)
