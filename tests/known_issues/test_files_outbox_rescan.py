"""A program that submits its files again before each poll gets their results."""

import sys
import tempfile
from pathlib import Path

import pytest
from files_support import write_random_file

RESCAN_PROGRAM = """
import json, os, sys, time
from pathlib import Path
import roamlink

path, received_path = map(Path, sys.argv[2:])
with roamlink.Endpoint() as endpoint:
    endpoint.send_file("bob", path)
    while not received_path.exists():
        time.sleep(0.1)
    time.sleep(0.5)
    endpoint.send_file("bob", path)
    time.sleep(0.5)
    if sys.argv[1] == "TransferFailed":
        info = path.stat()
        path.write_bytes(bytes(info.st_size))
        os.utime(path, ns=(info.st_atime_ns, info.st_mtime_ns))
    for _ in range(10):
        endpoint.send_file("bob", path)
        while event := endpoint.poll_event():
            if type(event).__name__ in ("TransferCompleted", "TransferFailed"):
                print(json.dumps({"event": type(event).__name__}))
                sys.exit()
        time.sleep(1)
"""

# Submits without a pause, so that every read of the source overlaps a submission.
CONTINUOUS_PROGRAM = """
import sys
import roamlink

with roamlink.Endpoint() as endpoint:
    for _ in range(2):
        endpoint.send_file("bob", sys.argv[1])
        while not isinstance(event := endpoint.poll_event(), roamlink.events.TransferCompleted):
            assert not isinstance(event, roamlink.events.TransferFailed), event
            if event is None:
                endpoint.send_file("bob", sys.argv[1])
"""


def test_continuous_rescan_gets_a_result_on_tmpfs(alice, bob):
    bob.start_receiver()
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        video = write_random_file(Path(directory) / "video", 30_000_000)
        program = alice.start_application(sys.executable, "-c", CONTINUOUS_PROGRAM, video)
        assert program.wait_for_exit(60) == 0, program.read_stderr()


@pytest.mark.parametrize("expected_event", ["TransferCompleted", "TransferFailed"])
def test_rescan_gets_the_result_of_the_current_bytes(alice, bob, tmp_path, expected_event):
    bob.start_receiver()
    photo = write_random_file(tmp_path / "photo", 5_000_000)
    arguments = [expected_event, photo, bob.receive_directory / "photo"]
    program = alice.start_application(sys.executable, "-c", RESCAN_PROGRAM, *arguments)
    assert program.wait_for_exit(30) == 0
    assert [event["event"] for event in program.events] == [expected_event]
