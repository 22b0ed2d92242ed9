"""`status`, `lookup` and `doctor` beside an application that embeds the library."""

import contextlib
import socket
import time

import roamlink
from roamlink import events


def drain_event_types(endpoint):
    return {type(event) for event in iter(lambda: endpoint.wait_event(0), None)}


def test_commands_inspect_an_application_and_raise_no_event_in_it(alice, bob):
    with (
        roamlink.Endpoint(alice.state_directory) as caller,
        roamlink.Endpoint(bob.state_directory) as callee,
    ):
        for endpoint in (caller, callee):
            assert isinstance(endpoint.wait_event(20), events.Registered)
        assert alice.run_command("lookup", "bob").events[-1]["peer"] == "bob"
        doctor = alice.run_command("doctor", "bob")
        assert doctor.get_events("peer")[0]["severity"] == "ok"
        assert doctor.get_events("link")[0]["loss_ratio"] == 0
        assert drain_event_types(caller) | drain_event_types(callee) <= {events.Registered}

        call = caller.open_call("bob")
        assert call.id in [each["id"] for each in alice.get_status()["peers"][0]["calls"]]
        refused = alice.run_command("call", "bob", "--silent", expected_status=1)
        assert "application" in refused.read_stderr()
    assert not (alice.state_directory / "control.sock").exists()


def test_command_beyond_the_client_limit_waits(alice, monkeypatch):
    monkeypatch.chdir(alice.state_directory)
    with roamlink.Endpoint(alice.state_directory):
        with contextlib.ExitStack() as stack:
            for _ in range(16):
                stack.enter_context(socket.socket(socket.AF_UNIX)).connect("control.sock")
            status = alice.start_command("status")
            time.sleep(1)
            assert status.events == []
        status.wait_for_success()
