"""Inspecting commands on a copy of an online phone's state directory."""

import shutil
import time

from lab import Nat
from lab.sandbox import find_program
from tests.lab.call_checks import assert_call_continues, print_gaps


def test_inspection_of_a_copy_leaves_a_relayed_call_and_new_calls_alone(lab, fleet, tmp_path):
    alice, bob, carol = (
        fleet.add_phone(name, lte=lab.add_lte(Nat.SYMMETRIC)) for name in ("alice", "bob", "carol")
    )
    copy = shutil.copytree(
        alice.state_directory, tmp_path / "copy", ignore=shutil.ignore_patterns("*.sock")
    )
    operator = lab.add_host("operator", wired=lab.internet)

    def start_inspection(*arguments):
        return operator.start_process(
            find_program("roamlink"), *arguments, "--json", "--state-dir", copy
        )

    call = bob.start_call(alice)
    call.wait_for_audio()
    start_time = time.monotonic()
    for arguments in (["status"], ["lookup", "bob"], ["doctor"]):
        start_inspection(*arguments).wait_for_success()
    # Bob keeps his connection with the real phone, and carol has none.
    assert start_inspection("doctor", "bob").wait_for_exit(60) == 1
    start_inspection("doctor", "carol").wait_for_success()
    watch = start_inspection("status", "--watch")
    time.sleep(1)
    # The copy is nearer to the relays, so it gets the handshake first.
    carol.start_command("call", "alice", "--silent", "--duration=1").wait_for_success()
    assert watch.terminate() == 0
    print_gaps(call, start_time)
    assert_call_continues(call)
    # A link's id names its bindings.
    own_link_ids = {link["id"] for link in alice.run_command("status")["links"]}
    assert own_link_ids.isdisjoint(link["id"] for link in watch.events[-1]["links"])
    assert [event["peer"] for event in alice.process.get_events("incoming_call")] == [
        "bob",
        "carol",
    ]
    assert [event["peer"] for event in alice.process.get_events("call_closed")] == ["carol"]
