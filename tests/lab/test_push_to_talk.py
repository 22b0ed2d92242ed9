"""The examples of the audio library, between phones on LTE and with real-time sound devices."""

import signal
import sys
from pathlib import Path

import pytest

from lab.loopback import BINDING_ENVIRONMENT
from lab.process import wait_until
from lab.sandbox import BUILD_DIRECTORY
from lab.sound_server import SoundServer

EXAMPLE_DIRECTORY = Path(__file__).resolve().parents[2] / "examples/audio"
STREAM_OPTIONS = "--channels=1 --rate=48000 --latency-msec=20"
PYTHON_COMMAND = [sys.executable, EXAMPLE_DIRECTORY / "push_to_talk.py"]
CPP_COMMAND = [
    "bash",
    "-c",
    f'exec "$0" "$@" < <(parec {STREAM_OPTIONS}) > >(pacat {STREAM_OPTIONS})',
    BUILD_DIRECTORY / "examples/push_to_talk",
]


@pytest.mark.parametrize("name", ["push_to_talk.py", "push_to_talk.cc"])
def test_client_has_under_40_lines(name):
    assert len((EXAMPLE_DIRECTORY / name).read_text().splitlines()) < 40


@pytest.mark.parametrize("is_talker_python", [True, False])
def test_channel_hears_the_talker_only_while_the_button_is_pressed(
    lab, fleet, tmp_path, is_talker_python
):
    sound_server = SoundServer(lab.add_host("sound"), tmp_path)

    def start_client(name, command, *members):
        phone = fleet.add_phone(name, lte=lab.add_lte(), start=False)
        environment = BINDING_ENVIRONMENT | sound_server.environment
        environment |= {"PULSE_SOURCE": "microphone", "PULSE_SINK": "speaker"}
        environment["ROAMLINK_STATE_DIR"] = phone.state_directory
        assignments = [f"{variable}={value}" for variable, value in environment.items()]
        return phone.start_process("env", *assignments, *command, *members)

    def hears_clicks():
        sound_server.start_clicks(1)
        return any(sound_server.measure_delays_ms())

    def switch_button(signal_number):
        if is_talker_python:
            python_client.write_stdin(b"\n")
        else:
            cpp_client.send_signal(signal_number)

    cpp_client = start_client("bob", CPP_COMMAND)
    python_client = start_client("alice", PYTHON_COMMAND, "bob")
    wait_until(
        lambda: "bob can hear you" in python_client.stdout_path.read_text(), "the channel", 60
    )
    switch_button(signal.SIGUSR1)
    wait_until(hears_clicks, "the clicks", 60)
    switch_button(signal.SIGUSR2)
    assert not hears_clicks()
    python_client.close_stdin()
    python_client.wait_for_success()
