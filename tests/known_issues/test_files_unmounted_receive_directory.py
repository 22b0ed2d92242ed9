"""A file resumes if its receiver starts before the receive directory is mounted."""

import subprocess

from files_support import start_up_with_library, wait_for_progress

from tests.transfer.loop_disk import mount_file_system, requires_root

pytestmark = requires_root


def test_file_does_not_restart_below_the_mount_point(alice, bob, tmp_path):
    source, card = tmp_path / "video", tmp_path / "card"
    subprocess.run(["truncate", "-s", "11M", source], check=True)
    card.mkdir()
    with mount_file_system(bob.receive_directory, "--bind", card):
        options = ["--receive-dir", bob.receive_directory]
        up = start_up_with_library(bob, tmp_path, "files_block_after_first_window.c", *options)
        send = alice.start_command("send", "bob", source, "--timeout=30")
        wait_for_progress(send)
        up.kill()
    bob.start_receiver().wait_for_event("transfer_failed")
    assert not any(bob.receive_directory.iterdir())
    with mount_file_system(bob.receive_directory, "--bind", card):
        assert send.wait_for_exit(60) == 0
    assert [path.name for path in card.iterdir()] == ["video"]
    assert send.get_events("receiver_data_lost") == []
