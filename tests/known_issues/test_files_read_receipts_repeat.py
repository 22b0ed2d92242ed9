"""Receipts that were read from a Unix socket repeat unless the reader has emptied the socket."""

import json
import socket
import subprocess
import time

import pytest
from files_support import write_random_file

from lab.sandbox import find_program

pytestmark = pytest.mark.xfail(reason="fix10-8")

FILE_COUNT = 5


def test_only_the_unread_receipt_repeats(alice, bob, tmp_path):
    sources = [write_random_file(tmp_path / f"{index}.jpg", 10) for index in range(FILE_COUNT)]
    options = ["--state-dir", bob.state_directory, "--receive-dir", bob.receive_directory]
    reader, writer = socket.socketpair()
    reader.settimeout(30)
    with reader, writer, reader.makefile("rb", buffering=0) as lines:
        up = subprocess.Popen([find_program("roamlink"), "up", "--json", *options], stdout=writer)
        try:
            event_names = (json.loads(line)["event"] for line in lines)
            assert "registered" in event_names
            alice.run_command("send", "bob", *sources)
            for _ in range(FILE_COUNT - 1):
                assert "file_received" in event_names
            time.sleep(1)
        finally:
            up.terminate()
            up.wait()
    restarted = bob.start_receiver()
    restarted.wait_for_event("file_received")
    time.sleep(1)
    restarted.terminate()
    assert len(restarted.get_events("file_received")) == 1
