"""A private call to a group's owner, without `up`, ends just after that group's invitation."""

from lab import LinkProfile


def test_hang_up_before_the_member_list_does_not_leave_the_group(lab, fleet):
    alice, _ = (fleet.add_phone(name, wifi=lab.add_wifi()) for name in ("alice", "carol"))
    bob = fleet.add_phone("bob", wifi=lab.add_wifi(profile=LinkProfile(delay_ms=70)))
    alice.start_command("call", "bob", "carol", "--silent")
    bob.process.wait_for_event("group_member")
    bob.process.terminate()
    call = bob.start_command("call", "alice", "--silent")
    call.get_system_process()  # The search would delay the signal.
    call.wait_for_event("incoming_call", timeout_s=60)
    call.terminate()
    bob.start()
    bob.process.wait_for_event("incoming_call", timeout_s=40)
