"""No event is confirmed and no success is claimed if stdout did not take it."""

import contextlib
import os
import subprocess
import time
from pathlib import Path

import pytest

from lab.process import wait_until
from lab.sandbox import find_program

FULL_DISK = Path("/dev/full")


@contextlib.contextmanager
def run_with_stdout(device, stdout, command, *arguments):
    options = ["--json", "--state-dir", device.state_directory, *arguments]
    with subprocess.Popen([find_program("roamlink"), command, *options], stdout=stdout) as process:
        try:
            yield process
        finally:
            process.terminate()


@pytest.fixture
def source(tmp_path):
    (tmp_path / "map.txt").write_text("map")
    return tmp_path / "map.txt"


@pytest.mark.parametrize("fault", ["unread_pipe", "full_disk"])
def test_undelivered_failure_repeats_at_the_next_start(alice, bob, source, fault):
    bob.start_up().terminate()
    alice.run_command("send", "bob", source, "--timeout=0.3", expected_status=1)
    receiver = bob.start_receiver("--max-file-size=1")
    with (
        FULL_DISK.open("w") as full_disk,
        run_with_stdout(alice, full_disk if fault == "full_disk" else subprocess.PIPE, "up"),
    ):
        receiver.wait_for_event("transfer_failed")
        wait_until(lambda: not alice.get_status()["transfers"], "the failure")

    up = alice.start_up()
    assert up.wait_for_event("transfer_failed")["reason"] == "size_limit_exceeded"
    up.terminate()
    assert alice.start_up().get_events("transfer_failed") == []


@pytest.mark.parametrize("fault", ["closed_pipe", "unread_pipe", "full_disk"])
def test_undelivered_event_repeats_at_the_next_start(alice, bob, source, fault):
    bob.start_up().terminate()
    with contextlib.ExitStack() as stack:
        stdout = (
            stack.enter_context(FULL_DISK.open("w")) if fault == "full_disk" else subprocess.PIPE
        )
        arguments = ["up", "--receive-dir", bob.receive_directory]
        up = stack.enter_context(run_with_stdout(bob, stdout, *arguments))
        if fault == "closed_pipe":
            up.stdout.close()
        alice.run_command("send", "bob", source)
        bob.get_status()
        up.terminate()
        assert up.wait() == (fault == "full_disk")

    up = bob.start_receiver()
    assert Path(up.wait_for_event("file_received")["path"]).name == source.name
    wait_until(lambda: not bob.get_status()["transfers"], "the confirmation")


@pytest.mark.parametrize("arguments", [["lookup", "bob"], ["status"], ["status", "--watch"]])
def test_unwritten_result_is_a_failure(alice, bob, arguments):
    bob.start_up()
    with FULL_DISK.open("w") as stdout, run_with_stdout(alice, stdout, *arguments) as process:
        assert process.wait() == 1


def test_event_that_a_new_reader_of_the_pipe_has_read_is_confirmed(alice, bob, source, tmp_path):
    bob.start_up().terminate()
    os.mkfifo(pipe := tmp_path / "pipe")
    first_reader = os.open(pipe, os.O_RDONLY | os.O_NONBLOCK)
    with pipe.open("w") as stdout:
        os.close(first_reader)
        with run_with_stdout(bob, stdout, "up", "--receive-dir", bob.receive_directory):
            alice.run_command("send", "bob", source)
            wait_until(lambda: bob.get_status()["transfers"], "the first file")
            with pipe.open() as reader:
                alice.run_command("send", "bob", source)
                time.sleep(0.2)
                next(line for line in reader if "map (1).txt" in line)
                wait_until(lambda: len(bob.get_status()["transfers"]) <= 1, "the confirmation")
