"""A file starts while streams to the same peer keep writing."""

import sys

import pytest

from lab import wait_until

# Writes to its streams every 0.5 s, and sends its arguments as files.
PROGRAM = """
import itertools, sys, time, roamlink
directory, stream_count, *paths = sys.argv[1:]
with roamlink.Endpoint(accepts_streams=True, receive_directory=directory) as endpoint:
    streams = [endpoint.open_stream("bob", str(index)) for index in range(int(stream_count))]
    for path in paths:
        endpoint.send_file("bob", path, "note")
    for offset in itertools.count():
        for stream in streams:
            stream.write_stream(offset, b"x")
        time.sleep(0.5)
"""


@pytest.mark.xfail(reason="fix22-4", strict=False)
def test_file_starts_beside_32_busy_streams(alice, bob):
    bob.start_up().terminate()
    command = [sys.executable, "-B", "-c", PROGRAM]
    bob.start_application(*command, bob.receive_directory, 0)
    alice.start_application(*command, alice.receive_directory, 32, __file__)
    wait_until((bob.receive_directory / "note").exists, "the file", timeout_s=8)
