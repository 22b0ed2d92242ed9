"""A sender whose disk stays full starts a file from 0 after a restart."""

import pytest
from files_support import (
    MIB,
    fill_file_system,
    mount_file_system,
    requires_root,
    wait_for_progress,
    write_random_file,
)

pytestmark = pytest.mark.xfail(reason="known-12")


def check_resumption(alice, bob, tmp_path, is_full):
    bob.start_receiver()
    source = write_random_file(tmp_path / "map.bin", 200 * MIB)
    directory = alice.state_directory / "transfers"
    with mount_file_system(directory, "-t", "tmpfs", "-o", "size=1m,mode=700", "tmpfs"):
        if is_full:
            fill_file_system(directory / "filler")
        send = alice.start_command("send", "bob", source)
        wait_for_progress(send)
        send.kill()
        send = alice.run_command("send", "bob", source)
    assert send.wait_for_event("transfer_started")["offset_bytes"] > 0


@requires_root
def test_sender_with_a_full_disk_resumes(alice, bob, tmp_path):
    check_resumption(alice, bob, tmp_path, is_full=True)
