"""A microphone's backlog of 400 ms or more passes for a recording in Python and the JVM."""

import sys

import pytest

pytestmark = pytest.mark.xfail(reason="playout-2")

APPLICATION = """
import time
import roamlink
from roamlink import audio

session = audio.AudioSession(roamlink.Endpoint())
start_time = time.monotonic()
session.write_samples(bytes(1920))
time.sleep(2)
write_time = time.monotonic()
session.write_samples(bytes(2 * round(48_000 * (write_time - start_time))))
assert time.monotonic() - write_time < 1
"""


def test_backlog_is_sent_at_once(alice):
    alice.start_application(sys.executable, "-c", APPLICATION).wait_for_success()
