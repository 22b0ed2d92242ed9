"""`roamlink.audio`, and through it the C ABI of the audio library.

The deadline of 1 s lets a busy machine deliver nearly every frame, and half a tone suffices.
"""

import ctypes
import gc
import re
import signal
import subprocess
import sys
import time
import wave
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
import roamlink
from roamlink import audio, events

from lab.sandbox import BUILD_DIRECTORY
from tests.support.audio_signals import measure_tone_duration_s, write_tone

HEADER = (Path(__file__).resolve().parents[2] / "include/roamlink/roamlink_audio.h").read_text()
LIBRARY_PATH = BUILD_DIRECTORY / "lib/libroamlink_audio_c.so"
CALL_OPTIONS = audio.CALL_OPTIONS | {"deadline_s": 1}


def wait_for_event(endpoint, event_type):
    while not isinstance(event := endpoint.wait_event(20), event_type):
        assert event is not None, f"no {event_type.__name__}"
    return event


def create_tone(frequency_hz, duration_s, sample_rate=48_000):
    times = np.arange(round(duration_s * sample_rate)) / sample_rate
    return (8000 * np.sin(2 * np.pi * frequency_hz * times)).astype(np.int16)


def record_session(session, path, duration_s, sample_rate=48_000, block_size=480):
    """Reads at the pace of a sound device. Returns the speakers that the session has listed."""
    speakers, start_time = set(), time.monotonic()
    with wave.open(str(path), "wb") as file:
        file.setparams((1, audio.SAMPLE_SIZE, sample_rate, 0, "NONE", ""))
        for offset in range(0, round(duration_s * sample_rate), block_size):
            time.sleep(max(start_time + offset / sample_rate - time.monotonic(), 0))
            file.writeframes(session.read_samples(block_size))
            speakers.update(session.list_speakers())
    return speakers


@pytest.fixture
def open_endpoint():
    endpoints = []

    def open_device(device):
        endpoints.append(roamlink.Endpoint(device.state_directory))
        wait_for_event(endpoints[-1], events.Registered)
        return endpoints[-1]

    yield open_device
    for endpoint in endpoints:
        endpoint.close()


@pytest.mark.parametrize(("sample_rate", "block_size"), [(48_000, 480), (44_100, 4096), (8000, 80)])
def test_session_and_command_hear_each_other(
    alice, bob, open_endpoint, tmp_path, sample_rate, block_size
):
    answer = write_tone(tmp_path / "answer.wav", 1000, 1)
    up = bob.start_up("--input", answer, "--record-dir", tmp_path)
    endpoint = open_endpoint(alice)
    session = audio.AudioSession(endpoint, sample_rate=sample_rate)
    call = endpoint.open_call("bob", **CALL_OPTIONS)
    session.add_call(call)
    wait_for_event(endpoint, events.CallConnected)
    with ThreadPoolExecutor() as executor:
        writing = executor.submit(session.write_samples, create_tone(400, 1, sample_rate))
        speakers = record_session(session, tmp_path / "heard.wav", 2.5, sample_rate, block_size)
        writing.result()
    session.end_talkspurt()
    call.close()
    assert speakers == {audio.Speaker(call.id, "")}
    assert 0.5 < measure_tone_duration_s(tmp_path / "heard.wav", 1000) < 1.3
    assert 0.5 < measure_tone_duration_s(up.wait_for_event("call_recorded")["path"], 400) < 1.3


def test_group_is_mixed_and_hears_no_listen_only_member(alice, bob, carol, open_endpoint, tmp_path):
    for device, frequency_hz in [(bob, 400), (carol, 1000)]:
        tone = write_tone(tmp_path / f"{device.name}.wav", frequency_hz, 1)
        device.start_up("--input", tone, "--loop")
    endpoint = open_endpoint(alice)
    session = audio.AudioSession(endpoint)
    call = endpoint.open_group_call(["bob", "carol"], **CALL_OPTIONS)
    session.add_call(call, is_listen_only=True)
    wait_for_event(endpoint, events.CallConnected)
    session.write_samples(create_tone(700, 0.1))
    speakers = record_session(session, tmp_path / "mix.wav", 3)
    assert speakers == {audio.Speaker(call.id, "bob"), audio.Speaker(call.id, "carol")}
    assert measure_tone_duration_s(tmp_path / "mix.wav", 400) > 1
    assert measure_tone_duration_s(tmp_path / "mix.wav", 1000) > 1
    assert call.get_stats().submitted_frame_count == 0

    session.remove_call(call)
    assert session.list_speakers() == []
    assert call.receive_frame(20)


def test_call_in_another_format_ends(alice, bob, open_endpoint):
    caller, callee = open_endpoint(alice), open_endpoint(bob)
    call = caller.open_call("bob", deadline_s=2)
    session = audio.AudioSession(callee)
    session.add_call(callee.get_call(wait_for_event(callee, events.IncomingCall).call))
    for _ in range(4):  # The last of these ends the call, so a fifth could not be sent.
        call.send_frame(b"\xff")
    assert wait_for_event(caller, events.CallClosed).reason == "unsupported_format"
    with pytest.raises(ValueError, match="another Endpoint"):
        session.add_call(call)


def test_frames_that_expire_before_they_are_read_count_as_late(alice, bob, open_endpoint):
    caller, callee = open_endpoint(alice), open_endpoint(bob)
    speaker, listener = audio.AudioSession(caller), audio.AudioSession(callee)
    speaker.add_call(caller.open_group_call(["bob"], **CALL_OPTIONS))
    call = callee.get_call(wait_for_event(callee, events.IncomingCall).call)
    listener.add_call(call)
    speaker.write_samples(create_tone(400, 1))
    time.sleep(1.1)
    delivered_count = call.get_stats().delivered_frame_count
    late_count = call.get_stats().late_copy_count
    assert delivered_count > 0
    assert not any(listener.read_samples(960))
    assert call.get_stats().late_copy_count == late_count + delivered_count


def test_calls_add_no_thread(alice, open_endpoint):
    """A thread could take the application's signals, and thousands would starve the calls."""
    endpoint = open_endpoint(alice)
    session = audio.AudioSession(endpoint)
    thread_paths = set(Path("/proc/self/task").iterdir())
    for _ in range(8):
        session.add_call(endpoint.open_call("bob"))
    assert len(set(Path("/proc/self/task").iterdir()) - thread_paths) == 0


def test_session_outlives_its_endpoint(alice):
    endpoint = roamlink.Endpoint(alice.state_directory)
    session = audio.AudioSession(endpoint)
    session.add_call(endpoint.open_call("bob"))
    endpoint.close()
    del endpoint
    gc.collect()
    session.write_samples(bytes(1920))
    session.end_talkspurt()
    assert session.read_samples(3) == bytes(6)


def test_invalid_arguments_are_named(alice, open_endpoint):
    endpoint = open_endpoint(alice)
    with pytest.raises(roamlink.RoamlinkError, match=r"sample_rate .* got 44"):
        audio.AudioSession(endpoint, sample_rate=44)
    session = audio.AudioSession(endpoint)
    for samples in (bytes(3), np.zeros(8, np.float32), np.zeros((8, 2), np.int16)):
        with pytest.raises(ValueError, match="mono 16-bit"):
            session.write_samples(samples)
    with pytest.raises(ValueError, match="sample_count"):
        session.read_samples(-1)


def test_interrupt_ends_a_long_recording(alice):
    script = (
        "import roamlink; from roamlink import audio; "
        "session = audio.AudioSession(roamlink.Endpoint()); "
        'print(\'{"event": "ready"}\', flush=True); session.write_samples(bytes(96_000 * 600))'
    )
    process = alice.start_application(sys.executable, "-c", script)
    process.wait_for_event("ready")
    time.sleep(0.3)
    process.send_signal(signal.SIGINT)
    assert process.wait_for_exit() == -signal.SIGINT


def test_announcement_example_is_recorded(alice, bob, tmp_path):
    up = bob.start_up("--record-dir", tmp_path)
    process = alice.start_application(BUILD_DIRECTORY / "examples/announce", "bob")
    process.write_stdin(create_tone(400, 1.5, 16_000).tobytes())
    process.close_stdin()
    process.wait_for_success()
    assert 0.7 < measure_tone_duration_s(up.wait_for_event("call_recorded")["path"], 400) < 1.8


def test_announcement_example_fails_if_it_is_declined(alice, bob):
    bob.start_up("--allow-caller=carol")
    process = alice.start_application(BUILD_DIRECTORY / "examples/announce", "bob")
    process.write_stdin(create_tone(400, 1.5, 16_000).tobytes())
    process.close_stdin()
    assert process.wait_for_exit() == 1


def test_library_exports_exactly_the_header():
    command = ["nm", "--dynamic", "--defined-only", "--format=just-symbols", LIBRARY_PATH]
    symbols = subprocess.check_output(command, text=True).split()
    expected_names = {*re.findall(r"^\w.* (roamlink_\w+)\(", HEADER, re.MULTILINE), "ROAMLINK_0"}
    assert {symbol.partition("@")[0] for symbol in symbols} == expected_names
    for name, value in audio.CALL_OPTIONS.items():
        assert re.search(rf'#define ROAMLINK_AUDIO_{name.upper()} "?{value}"?\n', HEADER)


def test_null_pointers_are_invalid_arguments():
    library = ctypes.CDLL(LIBRARY_PATH)
    library.roamlink_get_last_error.restype = ctypes.c_char_p
    for name in re.findall(r"^roamlink_status (\w+)\(", HEADER, re.MULTILINE):
        assert getattr(library, name)(None, None, None) == roamlink.Status.INVALID_ARGUMENT
        assert library.roamlink_get_last_error() in (b"session is null", b"endpoint is null")
    library.roamlink_free_audio_session(None)
