"""Rarely, frames are a few ms late on thin links, without a time reference.

A change of packet timing changes which seeds fail, so the test runs many.
"""

import subprocess

import pytest

pytestmark = pytest.mark.xfail(reason="clock-2", raises=AssertionError, strict=False)


def test_no_frame_is_late_on_thin_links(build_directory):
    simulator = build_directory / "bin/roamlink-sim"
    command = [simulator, "fuzz", "--seeds=3400300..3400399", "--list-failures"]
    assert "late_frame" not in subprocess.run(command, capture_output=True, text=True).stdout
