"""A program that submits its files again before each poll gets their results."""

import sys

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


@pytest.mark.parametrize("expected_event", ["TransferCompleted", "TransferFailed"])
def test_rescan_gets_the_result_of_the_current_bytes(alice, bob, tmp_path, expected_event):
    bob.start_receiver()
    photo = write_random_file(tmp_path / "photo", 5_000_000)
    arguments = [expected_event, photo, bob.receive_directory / "photo"]
    program = alice.start_application(sys.executable, "-c", RESCAN_PROGRAM, *arguments)
    assert program.wait_for_exit(30) == 0
    assert [event["event"] for event in program.events] == [expected_event]
