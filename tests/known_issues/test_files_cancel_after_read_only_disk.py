"""With the receiver offline, `cancel` claims a file that was delivered from a read-only disk."""

import subprocess

import pytest
from files_support import mount_file_system, requires_root, write_random_file

pytestmark = pytest.mark.xfail(reason="api3-3")


@requires_root
def test_delivered_file_is_not_cancelled(alice, bob, tmp_path):
    source = write_random_file(tmp_path / "map.bin", 10)
    bob.start_receiver().terminate()
    directory = alice.state_directory / "transfers"
    with mount_file_system(directory, "-t", "tmpfs", "-o", "mode=700", "tmpfs"):
        alice.run_command("send", "bob", source, "--timeout=0.2", expected_status=1)
        subprocess.run(["mount", "-o", "remount,ro", directory], check=True)
        receiver = bob.start_receiver()
        sender = alice.start_up()
        sender.wait_for_event("transfer_completed")
        sender.terminate()
        receiver.terminate()
        subprocess.run(["mount", "-o", "remount,rw", directory], check=True)
        assert alice.run_command("cancel", "--peer=bob").get_events("transfer_cancelled") == []
