"""A file arrives in a subdirectory of the receive directory that is a mount point."""

import pytest
from files_support import write_random_file

from tests.transfer.loop_disk import mount_file_system, requires_root

pytestmark = [requires_root, pytest.mark.xfail(reason="files9-3")]


def test_file_arrives_below_a_mount_point(alice, bob, tmp_path):
    photo = write_random_file(tmp_path / "photos" / "0.jpg", 10)
    bob.start_receiver()
    with mount_file_system(bob.receive_directory / "photos", "-t", "tmpfs", "tmpfs"):
        alice.run_command("send", "bob", photo.parent)
