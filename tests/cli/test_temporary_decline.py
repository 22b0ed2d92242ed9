"""A member whose Endpoint belongs to another command declines a group call only until its `up`."""

import resource
import signal
import sys
import time
import wave

import pytest

from lab.process import wait_until
from tests.support.audio_signals import measure_tone_duration_s, write_tone

MEDIA_RETRY_INTERVAL_S = 3

# Echoes 50 frames, and then declines the call.
LATE_DECLINE_APPLICATION = """
import roamlink
from roamlink import events
frame_count = 0
with roamlink.Endpoint() as endpoint:
    while True:
        match endpoint.wait_event():
            case events.Registered():
                print('{"event": "registered"}', flush=True)
            case events.FrameReady(call=call_id) if frame_count < 50:
                call = endpoint.get_call(call_id)
                while frame := call.receive_frame():
                    call.send_frame(frame.payload)
                    frame_count += 1
                if frame_count >= 50:
                    call.decline()
"""


@pytest.fixture
def other_calls(loopback_pool, bob, carol):
    loopback_pool.add_device("dave").start_up()
    return [device.start_call("dave", "--silent") for device in (bob, carol)]


def start_declined_call(alice):
    call = alice.start_command("call", "bob", "carol", "--silent")
    wait_until(lambda: len(call.get_events("call_closed")) == 2, "both declines")
    assert {event["reason"] for event in call.get_events("call_closed")} == {"declined"}
    return call


def test_call_succeeds_once_the_members_have_joined(alice, bob, carol, other_calls):
    call = start_declined_call(alice)
    earlier_count = len(call.get_events("call_connected"))
    for device, other_call in zip((bob, carol), other_calls, strict=True):
        other_call.terminate()
        device.start_up()
    wait_until(lambda: len(call.get_events("call_connected")) == earlier_count + 2, "both members")
    assert call.terminate() == 0


def test_member_that_never_joins_is_a_failure(alice, bob, other_calls):
    call = start_declined_call(alice)
    earlier_count = len(call.get_events("call_connected"))
    other_calls[0].terminate()
    bob.start_up()
    wait_until(lambda: len(call.get_events("call_connected")) > earlier_count, "bob")
    assert call.terminate() == 1
    assert "'carol' declined" in call.read_stderr()
    assert "'bob'" not in call.read_stderr()


@pytest.mark.usefixtures("other_calls")
def test_declined_group_call_keeps_the_output(alice, tmp_path):
    output = tmp_path / "answer.wav"
    output.write_text("an earlier recording")
    call = alice.start_command("call", "bob", "carol", "--output", output)
    assert call.wait_for_exit(60) == 1
    assert output.read_bytes() == b"an earlier recording"


def test_output_keeps_the_audio_before_a_decline(alice, bob, carol, other_calls, tmp_path):
    other_calls[0].terminate()
    application = bob.start_application(sys.executable, "-B", "-c", LATE_DECLINE_APPLICATION)
    application.wait_for_event("registered")
    tone, output = write_tone(tmp_path / "tone.wav", 400, 30), tmp_path / "answer.wav"
    call = alice.start_command("call", "bob", "carol", "--input", tone, "--output", output)
    wait_until(lambda: len(call.get_events("call_closed")) == 2, "both declines")
    earlier_count = len(call.get_events("call_connected"))
    other_calls[1].terminate()
    carol.start_up()
    wait_until(lambda: len(call.get_events("call_connected")) > earlier_count, "carol")
    call.terminate()
    assert measure_tone_duration_s(output, 400) > 0


def test_input_waits_for_a_member_that_has_declined(alice, bob, other_calls, tmp_path):
    message = write_tone(tmp_path / "message.wav", 400, 1)
    call = alice.start_command("call", "bob", "carol", "--input", message)
    wait_until(lambda: len(call.get_events("call_closed")) == 2, "both declines")
    time.sleep(2)  # Longer than the input.
    other_calls[0].terminate()
    recording = bob.start_up("--record-dir", tmp_path).wait_for_event("call_recorded")["path"]
    with wave.open(recording) as audio:
        assert audio.getnframes() >= audio.getframerate()


def test_duration_counts_from_the_return_of_a_member_that_has_declined(alice, bob, other_calls):
    call = alice.start_command("call", "bob", "carol", "--silent", "--duration=2")
    wait_until(lambda: len(call.get_events("call_closed")) == 2, "both declines")
    time.sleep(2.5)
    other_calls[0].terminate()
    bob.start_up().wait_for_event("incoming_call")
    call.wait_for_exit()


def test_up_joins_a_group_after_a_media_error(alice, bob, carol, tmp_path):
    directory = tmp_path / "recordings"
    up = bob.start_up("--record-dir", directory)
    directory.rmdir()
    carol.start_up()
    start_time = time.monotonic()
    alice.start_call("bob", "carol", "--silent")
    up.wait_for_event("warning")
    time.sleep(1)
    warning_count = len(up.get_events("warning"))
    assert warning_count <= 1 + (time.monotonic() - start_time) // MEDIA_RETRY_INTERVAL_S
    directory.mkdir()
    wait_until((directory / "alice-1.wav").exists, "the recording")


def start_up_without_record_directory(device, tmp_path):
    directory = tmp_path / f"{device.name}-recordings"
    up = device.start_up("--record-dir", directory)
    directory.rmdir()
    return up


def test_group_call_fails_if_no_member_can_record(alice, bob, carol, tmp_path):
    for device in (bob, carol):
        start_up_without_record_directory(device, tmp_path)
    message, output = write_tone(tmp_path / "message.wav", 400, 1), tmp_path / "answer.wav"
    output.write_text("an earlier recording")
    call = alice.start_command("call", "bob", "carol", "--input", message, "--output", output)
    assert call.wait_for_exit(40) == 1
    assert output.read_bytes() == b"an earlier recording"


def test_member_hears_the_whole_message_after_a_media_error(alice, bob, carol, tmp_path):
    up, _ = (start_up_without_record_directory(device, tmp_path) for device in (bob, carol))
    message = write_tone(tmp_path / "message.wav", 400, 2)
    call = alice.start_command("call", "bob", "carol", "--input", message, "--deadline=1000")
    wait_until(lambda: len(call.get_events("call_closed")) >= 2, "both declines")
    (tmp_path / "bob-recordings").mkdir()
    assert measure_tone_duration_s(up.wait_for_event("call_recorded")["path"], 400) > 1.7


def start_up_with_file_size_limit(device, record_directory, size_limit):
    # With the inherited mask, a write beyond RLIMIT_FSIZE fails with EFBIG.
    previous_mask = signal.pthread_sigmask(signal.SIG_BLOCK, {signal.SIGXFSZ})
    try:
        up = device.start_up("--record-dir", record_directory)
    finally:
        signal.pthread_sigmask(signal.SIG_SETMASK, previous_mask)
    up.get_system_process().rlimit(resource.RLIMIT_FSIZE, (size_limit, size_limit))


def test_call_fails_if_the_recording_of_the_callee_fails(alice, bob, tmp_path):
    start_up_with_file_size_limit(bob, tmp_path, 50_000)
    call = alice.run_command("call", "bob", "--silent", expected_status=1)
    assert call.get_events("call_closed")[0]["reason"] == "declined"


def test_group_call_ends_if_every_recording_fails_late(alice, bob, carol, tmp_path):
    carol.start_up("--allow-caller=bob")
    # 4.2 s of audio, which exceeds the 3 s after which a member counts as accepted.
    start_up_with_file_size_limit(bob, tmp_path / "recordings", 400_000)
    message = write_tone(tmp_path / "message.wav", 400, 15)
    call = alice.start_command("call", "bob", "carol", "--input", message, "--duration=20")
    assert call.wait_for_exit(70) == 1
