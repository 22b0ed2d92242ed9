"""`close` discards the bytes of a device's first stream (api-11 with another trigger, T19).

An application opens a stream, writes 1,000 bytes, which are accepted, finishes it and closes.

Expected: the stream is stored with its bytes, as it is on a device that has sent before.
"""

import sys

import pytest
from files_support import Application

pytestmark = pytest.mark.xfail(reason="filesfix-5")

PROGRAM = """
import roamlink
with roamlink.Endpoint() as endpoint:
    stream = endpoint.open_stream("bob", "log")
    assert stream.write_stream(0, bytes(1000)) == 1000
    stream.finish_stream()
"""


def check_stream_is_stored(pool, has_directory):
    sizes = []
    for index in range(12):
        device = pool.add_device(f"sender{index}")
        if has_directory:
            (device.state_directory / "transfers").mkdir(mode=0o700)
        device.start_application(sys.executable, "-c", PROGRAM).wait_for_success()
        application = Application(device)
        sizes += [each["size_bytes"] for each in application.call_method("list_transfers")]
        application.process.kill()
    assert sizes == [1000] * 12, sizes


def test_first_stream_is_stored(loopback_pool, bob):
    check_stream_is_stored(loopback_pool, has_directory=False)
