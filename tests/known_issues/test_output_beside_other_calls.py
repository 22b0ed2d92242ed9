"""`call --output` beside another call replaces a file wrongly, or omits a second of audio."""

import pytest

from tests.support.audio_signals import measure_tone_duration_s, write_tone


def mark_issue(issue_id):
    return pytest.param(True, marks=pytest.mark.xfail(reason=issue_id, raises=AssertionError))


@pytest.mark.parametrize("has_incoming_call", [mark_issue("fix19-3"), False])
def test_declined_call_keeps_the_output(alice, bob, tmp_path, has_incoming_call):
    alice.start_up("--allow-caller=carol")
    up = bob.start_up()
    if has_incoming_call:
        alice.start_call("bob", "--silent")
        up.wait_for_event("incoming_call")
    output = tmp_path / "answer.wav"
    output.write_text("an earlier recording")
    bob.run_command("call", "alice", "--output", output, "--duration=3", expected_status=1)
    assert output.read_bytes() == b"an earlier recording"


@pytest.mark.parametrize("has_first_command", [mark_issue("fix19-4"), False])
@pytest.mark.parametrize("other_members", [[], ["carol"]], ids=["two_party", "group"])
def test_second_command_records_the_whole_message(
    alice, bob, carol, tmp_path, other_members, has_first_command
):
    for device in (alice, bob, carol):
        device.start_up()
    message = write_tone(tmp_path / "message.wav", 400, 2)
    if has_first_command:
        bob.start_call("alice", "--silent")
    output = tmp_path / "heard.wav"
    call = bob.start_call("alice", *other_members, "--output", output, "--duration=4")
    alice.run_command("call", "bob", *other_members, "--input", message)
    call.wait_for_success()
    assert measure_tone_duration_s(output, 400) > 1.7
