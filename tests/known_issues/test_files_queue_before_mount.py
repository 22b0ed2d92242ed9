"""Files that wait for a mount at the receiver occupy every slot of their sender."""

import pytest
from files_support import write_random_file

from lab.process import wait_until
from tests.transfer.loop_disk import mount_file_system, requires_root

pytestmark = [requires_root, pytest.mark.xfail(reason="fix22-1")]
SLOT_COUNT = 32


def test_file_for_another_directory_runs_after_the_card_is_removed(alice, bob, tmp_path):
    up = bob.start_receiver()
    alice.start_up()
    videos = write_random_file(tmp_path / "videos" / "0", 10).parent
    with mount_file_system(bob.receive_directory / "videos", "-t", "tmpfs", "tmpfs"):
        alice.run_command("send", "bob", videos)
    for index in range(SLOT_COUNT):
        write_random_file(videos / str(index), 10)
    alice.start_command("send", "bob", videos)
    wait_until(lambda: len(up.get_events("transfer_failed")) == SLOT_COUNT, "the waiting files")
    alice.run_command("send", "bob", write_random_file(tmp_path / "note", 10), "--timeout=9")
