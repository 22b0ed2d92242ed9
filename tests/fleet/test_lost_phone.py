"""Revokes and replaces a phone in a running pool, as docs/operations.md describes."""

import shutil

import pytest

from lab.loopback import Device
from lab.process import wait_until


@pytest.fixture
def run_operator(loopback_pool, run_roamlink):
    def run(*arguments, **options):
        return run_roamlink(*arguments, f"--fleet-dir={loopback_pool.fleet_directory}", **options)

    return run


def move_to_phone(device, directory):
    device.state_directory = shutil.move(device.state_directory, directory)


def test_revocation_ends_a_call_and_refuses_the_phone(alice, bob, run_operator):
    alice.start_up()
    bob.start_up()
    call = alice.start_call("bob", "--silent")
    run_operator("fleet", "revoke", "bob")

    assert call.wait_for_event("call_closed", timeout_s=60)["reason"] == "revoked"
    assert "revoked" in alice.run_command("lookup", "bob", expected_status=1).read_stderr()
    assert "revoked" in bob.run_command("lookup", "alice", expected_status=1).read_stderr()


@pytest.mark.parametrize("is_caller_up", [False, True])
def test_calls_reach_the_replacement_and_not_the_lost_phone(
    loopback_pool, alice, bob, run_operator, run_roamlink, tmp_path, is_caller_up
):
    near, lost_bridge, new_bridge = (loopback_pool.create_bridge() for _ in range(3))
    move_to_phone(bob, tmp_path / "lost")
    bob.start_up(lost_bridge.option)
    if is_caller_up:
        alice.start_up()
    alice.start_call("bob", "--silent").terminate()  # Alice caches the old certificate.

    replacement = Device(loopback_pool, "bob")
    key = run_roamlink("fleet", "keygen", "--state-dir", tmp_path / "new").stdout.strip()
    run_operator("fleet", "enroll", "--replace", "bob", "--public-key", key)
    shutil.copy(replacement.state_directory / "identity", tmp_path / "new")
    replacement.state_directory = tmp_path / "new"
    replacement.start_up(new_bridge.option)
    if is_caller_up:
        wait_until(lambda: not alice.get_status()["peers"], "the old connection to close", 60)

    alice.start_call("bob", near.option)
    near.wait_for_delivery(new_bridge, b"for the new phone")
    assert lost_bridge.receive_frames() == []


def test_revocation_fails_if_no_server_confirms_it(loopback_pool, bob, run_operator):
    for server in loopback_pool.servers:
        server.kill()
    errors = run_operator("fleet", "revoke", "bob", expected_status=1).stderr
    assert "signed but not in effect" in errors


def test_revoke_and_publish_name_a_stopped_server(loopback_pool, bob, run_operator):
    loopback_pool.servers[1].kill()
    assert "except server1," in run_operator("fleet", "revoke", "bob").stdout
    errors = run_operator("pool", "publish", expected_status=1).stderr
    assert "not confirmed by server1;" in errors


def test_later_calls_from_and_to_a_revoked_phone_say_revoked(alice, bob, run_operator):
    alice.start_up().terminate()
    bob.start_up().terminate()
    run_operator("fleet", "revoke", "bob")
    for caller, callee in ((alice, "bob"), (bob, "alice")):
        call = caller.run_command("call", callee, "--silent", expected_status=1)
        assert call.get_events("call_closed")[0]["reason"] == "revoked"


def test_doctor_reports_a_revoked_peer(alice, bob, run_operator):
    bob.start_up().terminate()
    run_operator("fleet", "revoke", "bob")
    (finding,) = alice.run_command("doctor", "bob", expected_status=1).get_events("peer")
    assert finding["message"] == "peer bob was revoked"
    assert "--replace bob" in finding["remedy"]
