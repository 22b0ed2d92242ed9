"""A sender that cannot create even an empty file starts a file from 0 after a restart."""

import pytest
from files_support import MIB, wait_for_progress, write_random_file

from tests.transfer.loop_disk import mount_file_system, requires_root

pytestmark = pytest.mark.xfail(reason="known-12")


@requires_root
def test_sender_without_a_free_inode_resumes(alice, bob, tmp_path):
    bob.start_receiver()
    source = write_random_file(tmp_path / "map.bin", 200 * MIB)
    directory = alice.state_directory / "transfers"
    with mount_file_system(directory, "-t", "tmpfs", "-o", "nr_inodes=1,mode=700", "tmpfs"):
        send = alice.start_command("send", "bob", source)
        wait_for_progress(send)
        send.kill()
        send = alice.run_command("send", "bob", source)
    assert send.wait_for_event("transfer_started")["offset_bytes"] > 0
