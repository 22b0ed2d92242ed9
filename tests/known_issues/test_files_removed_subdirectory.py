"""Stored names do not depend on when another program removes their subdirectory."""

import contextlib
import time

import pytest
from files_support import write_random_file

FILE_COUNT = 500


@pytest.mark.xfail(reason="fix22-5", strict=False)
def test_removed_subdirectory_alters_no_name(alice, bob, tmp_path):
    for index in range(FILE_COUNT):
        write_random_file(tmp_path / "photos" / f"12:{index}", 10)
    directory = bob.receive_directory / "photos"
    up = bob.start_receiver()
    send = alice.start_command("send", "bob", tmp_path / "photos")
    deadline = time.monotonic() + 10
    while send.is_running and time.monotonic() < deadline:
        with contextlib.suppress(OSError):
            for path in directory.iterdir():
                path.unlink()
            directory.rmdir()
        time.sleep(0.0001)
    paths = [event["path"] for event in up.get_events("file_received")]
    assert paths
    assert [path for path in paths if not path.startswith(f"{directory}/12:")] == []
