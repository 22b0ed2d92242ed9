"""Renaming the receive directory fails the transfers that are starting at that moment.

Alice sends 3,000 small files. A job at Bob renames the receive directory every 50 ms.
"""

import contextlib
import itertools
import time

import pytest
from files_support import write_directory

FILE_COUNT = 3000


def assert_all_files_arrive(alice, bob, tmp_path, relative_path):
    photos = write_directory(tmp_path / "photos", FILE_COUNT, 3000)
    up = bob.start_receiver()
    send = alice.start_command("send", "bob", photos)
    for index in itertools.takewhile(lambda _: send.is_running, range(1500)):
        time.sleep(0.05)
        with contextlib.suppress(FileNotFoundError):
            (bob.receive_directory / relative_path).rename(tmp_path / f"archive{index}")
    messages = [event["message"] for event in up.get_events("transfer_failed")]
    assert send.wait_for_exit() == 0, f"{len(messages)} failures in {index} renames: {messages[0]}"


@pytest.mark.xfail(reason="store9-21")
def test_files_arrive_while_the_directory_is_renamed(alice, bob, tmp_path):
    assert_all_files_arrive(alice, bob, tmp_path, "")
