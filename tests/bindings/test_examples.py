"""Runs every program in examples/."""

import signal
import sys
from pathlib import Path

import pytest

from lab.process import wait_until
from lab.sandbox import BUILD_DIRECTORY

EXAMPLES_DIRECTORY = Path(__file__).resolve().parents[2] / "examples"
first_calls = pytest.mark.parametrize(
    "command",
    [
        [BUILD_DIRECTORY / "examples" / "first_call_cpp"],
        [BUILD_DIRECTORY / "examples" / "first_call_c"],
        [sys.executable, EXAMPLES_DIRECTORY / "first_call.py"],
    ],
    ids=["cpp", "c", "python"],
)


@pytest.fixture
def echo_device(bob, monkeypatch):
    bob.receive_directory.mkdir(parents=True)
    monkeypatch.chdir(bob.receive_directory)
    process = bob.start_application(sys.executable, EXAMPLES_DIRECTORY / "echo_device.py")
    wait_until(lambda: "registered" in process.read_stdout(), "the registration")
    return process


@first_calls
def test_first_call_gets_its_frame_back(alice, echo_device, command):
    caller = alice.start_application(*command)
    caller.wait_for_success()
    assert caller.read_stdout() == "bob sent 5 bytes\n"


@first_calls
def test_first_call_fails_without_a_peer(alice, command):
    caller = alice.start_application(*command)
    assert caller.wait_for_exit() == 1
    assert caller.read_stderr() != ""


def test_echo_device_receives_files_and_stops_on_interrupt(alice, bob, echo_device, tmp_path):
    (tmp_path / "note.txt").write_text("water at the bridge")
    alice.run_command("send", "bob", tmp_path / "note.txt")
    wait_until(lambda: "alice sent" in echo_device.read_stdout(), "the file")
    assert (bob.receive_directory / "note.txt").read_text() == "water at the bridge"
    echo_device.send_signal(signal.SIGINT)
    echo_device.wait_for_success()


def test_push_to_talk_reaches_the_whole_channel(alice, bob, carol):
    command = [sys.executable, EXAMPLES_DIRECTORY / "push_to_talk.py"]
    speaker, listener = (device.start_application(*command) for device in (bob, carol))
    owner = alice.start_application(*command, "bob", "carol")
    for name in ("alice", "carol"):
        wait_until(lambda name=name: f"{name} can hear you" in speaker.read_stdout(), name)
    speaker.write_stdin(b"pump is on\n")
    for process in (owner, listener):
        wait_until(lambda process=process: "bob: pump is on" in process.read_stdout(), "the frame")
    owner.close_stdin()
    for process in (owner, speaker, listener):
        process.wait_for_success()
