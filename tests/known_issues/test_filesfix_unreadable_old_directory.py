"""A transfer fails forever if the previous receive directory is on a failed disk.

bob receives part of a file on a card. The card fails (ext4 shuts down, so reads give EIO),
and bob restarts `up` with another receive directory.

Expected, as on a81bf76: `receiver_data_lost`, and the file arrives in the new directory.
"""

import fcntl
import os
import struct

import pytest
from files_support import (
    MIB,
    create_ext4_image,
    list_delivered_files,
    list_partial_files,
    mount_file_system,
    requires_root,
    wait_for_progress,
    write_random_file,
)

pytestmark = pytest.mark.xfail(reason="filesfix-3")

EXT4_IOC_SHUTDOWN = 0x8004587D


def check_transfer_continues(alice, bob, tmp_path, has_disk_failure):
    source = write_random_file(tmp_path / "video", 200 * MIB)
    image = create_ext4_image(tmp_path / "card.img", 300 * MIB)
    with mount_file_system(tmp_path / "card", "-o", "loop", image) as card:
        up = bob.start_up("--receive-dir", card / "inbox")
        send = alice.start_command("send", "bob", source)
        wait_for_progress(send)
        send.kill()
        up.terminate()
        assert list_partial_files(card / "inbox")
        if has_disk_failure:
            descriptor = os.open(card, os.O_RDONLY)
            fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", 1))
            os.close(descriptor)
        bob.start_receiver()
        sends = []
        for _ in range(3):
            sends.append(alice.start_command("send", "bob", source))
            if sends[-1].wait_for_exit(60) == 0:
                break
        failures = [
            each["message"] for send in sends for each in send.get_events("transfer_failed")
        ]
        assert list_delivered_files(bob.receive_directory) == ["video"], failures


@requires_root
def test_transfer_continues_after_old_directory_fails(alice, bob, tmp_path):
    check_transfer_continues(alice, bob, tmp_path, has_disk_failure=True)
