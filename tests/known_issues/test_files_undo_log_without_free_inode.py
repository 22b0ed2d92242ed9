"""After a kill during a confirmation, `send` is refused if not even an empty file fits."""

import shutil

import pytest
from files_support import start_up_with_library, write_random_file

from tests.transfer.loop_disk import mount_file_system, requires_root

pytestmark = pytest.mark.xfail(reason="fix10-5")


@requires_root
def test_sender_with_an_undo_log_and_no_free_inode_sends(alice, bob, tmp_path):
    bob.start_receiver()
    up = start_up_with_library(alice, tmp_path, "files_kill_before_undo_log_removal.c")
    for index in range(40):
        write_random_file(tmp_path / "photos" / f"{index}.jpg", 10)
    send = alice.start_command("send", "bob", tmp_path / "photos")
    up.wait_for_exit()
    directory = alice.state_directory / "transfers"
    send.kill()
    stored_directory = directory.rename(tmp_path / "transfers")
    assert list(stored_directory.glob("*.undo"))
    options = f"nr_inodes={len(list(stored_directory.iterdir())) + 1},mode=700"
    with mount_file_system(directory, "-t", "tmpfs", "-o", options, "tmpfs"):
        shutil.copytree(stored_directory, directory, dirs_exist_ok=True)
        alice.run_command("send", "bob", write_random_file(tmp_path / "map.pdf", 10))
