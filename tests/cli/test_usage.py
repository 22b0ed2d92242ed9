"""Help, usage errors and other bad input of the device commands. No server runs."""

import os
import subprocess

import pytest

from lab.sandbox import find_program
from tests.support.audio_signals import write_tone

COMMANDS = ["up", "call", "send", "cancel", "lookup", "status", "doctor"]


def run_program(*arguments, **options):
    command = [find_program("roamlink"), *arguments]
    return subprocess.run(command, capture_output=True, text=True, timeout=60, **options)


def assert_one_error(result, status, expected_text):
    assert result.returncode == status, result.stderr
    assert result.stdout == ""
    assert result.stderr.count("error:") == 1
    assert expected_text in result.stderr


@pytest.fixture
def state_option(stopped_pool):
    return f"--state-dir={stopped_pool.add_device('alice').state_directory}"


@pytest.mark.parametrize("command", COMMANDS)
def test_help_has_an_example(command):
    result = run_program(command, "--help")
    assert result.returncode == 0
    assert f"Example:\n  roamlink {command} " in result.stdout


@pytest.mark.parametrize(
    ("command_line", "expected_text"),
    [
        ("", "subcommand"),
        ("dial bob", "'dial'"),
        ("up --receive-directory x", "'--receive-directory'"),
        ("up --link wlan0=radio", "wifi, cellular"),
        ("up --port 70000", "--port"),
        ("up --max-file-size big", "--max-file-size"),
        ("up --peer-address bob=nowhere", "nowhere"),
        ("up --live --udp-bridge 127.0.0.1:1=127.0.0.1:2", "excludes"),
        ("up --max-file-size -1 --live", "--max-file-size"),
        ("up --refuse-sender= --json --live", "--refuse-sender"),
        ("up --refuse-sender {bob,carol} --live", "--refuse-sender"),
        ("call bob --min-bitrate 020 --max-bitrate 17", "20 exceeds"),
        ("call [bob]", "[bob]"),
        ("up --live", "--allow-caller"),
        ("up --input a.wav", "--allow-caller"),
        ("up --microphone default", "--allow-caller"),
        ("call", "PEER"),
        ("call ../bob", "../bob"),
        ("call bob bob", "more than once"),
        ("call bob --udp-bridge 5004", "LISTEN=FORWARD"),
        ("call bob --udp-bridge 127.0.0.1:5004=127.0.0.1:99999", "99999"),
        ("call bob --udp-bridge 127.0.0.1:0=127.0.0.1:5006", "port"),
        ("call bob --udp-bridge 0.0.0.0:5004=127.0.0.1:5004", "must differ"),
        ("call bob --udp-bridge [::1]:5004=127.0.0.1:5006", "IPv6"),
        ("call bob --udp-bridge 127.0.0.1:1=127.0.0.1:2 --input a.wav", "excludes"),
        ("call bob --deadline 5", "40 to 2000"),
        ("call bob --duration nan", "--duration"),
        ("send bob", "FILE"),
        ("cancel 12", "hexadecimal"),
        ("lookup bob carol", "'carol'"),
        ("status --interval 2", "--watch"),
    ],
)
def test_usage_error_exits_with_2(command_line, expected_text):
    assert_one_error(run_program(*command_line.split()), 2, expected_text)


def test_error_escapes_control_characters():
    result = run_program("lookup", "bob\x1b[2J\n")
    assert result.returncode == 2
    assert "\x1b" not in result.stderr


@pytest.mark.parametrize("arguments", [["up"], ["call", "bob"], ["lookup", "bob"], ["status"]])
@pytest.mark.parametrize("name", ["missing", "empty", "file"])
def test_bad_state_directory_is_reported_and_left_unchanged(tmp_path, arguments, name):
    (tmp_path / "empty").mkdir()
    (tmp_path / "file").touch()
    assert_one_error(run_program(*arguments, "--state-dir", tmp_path / name), 1, name)
    assert sorted(path.name for path in tmp_path.rglob("*")) == ["empty", "file"]


def test_state_directory_defaults_to_the_environment(stopped_pool, tmp_path):
    device = stopped_pool.add_device("alice")
    environment = {"XDG_STATE_HOME": str(tmp_path / "xdg")}
    assert_one_error(run_program("status", env=environment), 1, "xdg/roamlink")
    environment["ROAMLINK_STATE_DIR"] = str(device.state_directory)
    assert "Device alice" in run_program("status", env=environment).stdout


def test_unusable_files_are_reported(state_option, tmp_path):
    os.mkfifo(tmp_path / "fifo")
    (tmp_path / "text.wav").write_text("not audio")
    for arguments, status, expected_text in [
        (["send", "bob", "missing.bin"], 1, "No such file"),
        (["send", "alice", "text.wav"], 2, "this device"),
        (["send", "bob", "fifo"], 1, "not a regular file"),
        (["call", "bob", "--input", "missing.wav"], 1, "No such file"),
        (["call", "bob", "--input", "text.wav"], 1, "text.wav"),
        (["call", "bob", "--input", "fifo"], 1, "not a regular file"),
        (["call", "bob", "--output", "missing/out.wav"], 1, "No such file"),
        (["call", "bob", "--output", "out.txt"], 2, ".wav"),
        (["call", "bob", "--microphone", "missing"], 1, "microphone 'missing'"),
        (["up", "--input", "missing.wav", "--allow-caller=bob"], 1, "No such file"),
        (["up", "--receive-dir", "text.wav"], 1, "text.wav"),
        (["cancel", "0123456789abcdef"], 1, "no transfer"),
    ]:
        assert_one_error(run_program(*arguments, state_option, cwd=tmp_path), status, expected_text)


def test_output_never_overwrites_input(state_option, tmp_path):
    path = write_tone(tmp_path / "tone.wav", 400, 0.1)
    contents = path.read_bytes()
    result = run_program("call", "bob", state_option, "--input", path, "--output", path)
    assert_one_error(result, 2, "overwrite")
    assert path.read_bytes() == contents


@pytest.mark.parametrize("arguments", [["up"], ["call", "bob"]])
def test_bridge_port_in_use_is_reported(stopped_pool, state_option, arguments):
    port = stopped_pool.create_bridge().forward_port
    result = run_program(*arguments, state_option, f"--udp-bridge=127.0.0.1:{port}=127.0.0.1:9")
    assert_one_error(result, 1, "in use")


def test_link_port_in_use_is_reported(stopped_pool, state_option):
    port = stopped_pool.create_bridge().forward_port
    assert_one_error(run_program("up", state_option, f"--port={port}"), 1, "in use")
