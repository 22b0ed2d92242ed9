"""A file whose rename has failed arrives in a new receive directory at the same path."""

import pytest
from files_support import write_random_file

from tests.transfer.loop_disk import mount_file_system, requires_root


@requires_root
@pytest.mark.xfail(reason="fix25-4", strict=False)
def test_file_arrives_in_a_recreated_directory(alice, bob, tmp_path):
    photos = write_random_file(tmp_path / "photos" / "a.jpg", 1000).parent
    bob.start_receiver()
    with mount_file_system(bob.receive_directory / "photos", "-r", "-t", "tmpfs", "tmpfs"):
        alice.run_command("send", "bob", photos, expected_status=1)
    bob.receive_directory.rename(tmp_path / "old")
    bob.receive_directory.mkdir()
    assert any(alice.start_command("send", "bob", photos).wait_for_exit() == 0 for _ in range(3))
