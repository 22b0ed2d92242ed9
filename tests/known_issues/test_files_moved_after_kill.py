"""A file arrives again if it is moved after a kill of the receiver at the instant of its rename."""

import pytest
from files_support import list_delivered_files, start_up_with_library, write_random_file

pytestmark = pytest.mark.xfail(reason="core5-3")


def test_moved_file_arrives_once(alice, bob, tmp_path):
    options = ["--receive-dir", bob.receive_directory]
    up = start_up_with_library(bob, tmp_path, "files_kill_after_rename.c", *options)
    send = alice.start_command("send", "bob", write_random_file(tmp_path / "report", 10))
    up.wait_for_exit()
    (bob.receive_directory / "report").rename(tmp_path / "archived")
    bob.start_receiver()
    send.wait_for_success(60)
    assert list_delivered_files(bob.receive_directory) == []
