"""A receiver reports an expiry that it could not store, and delivers the file after a restart."""

import contextlib
import subprocess
import time

import pytest
from files_support import list_delivered_files, write_random_file

from lab.process import wait_until
from tests.transfer.loop_disk import requires_root

pytestmark = requires_root


@contextlib.contextmanager
def make_immutable(*paths):
    subprocess.run(["chattr", "-R", "+i", *paths], check=True)
    try:
        yield
    finally:
        subprocess.run(["chattr", "-R", "-i", *paths], check=True)


@pytest.mark.xfail(reason="fix28-1", strict=False)
def test_file_reported_as_expired_is_not_delivered(alice, bob, tmp_path):
    (subdirectory := bob.receive_directory / "photos").mkdir(parents=True)
    photos = write_random_file(tmp_path / "photos/a.jpg", 1000).parent
    up = bob.start_receiver("--partial-expiry=0.001")  # 3.6 s
    with make_immutable(subdirectory):  # The rename fails.
        alice.run_command("send", "bob", photos, expected_status=1)
    with make_immutable(bob.receive_directory, bob.state_directory / "transfers"):
        wait_until(
            lambda: any(event["reason"] == "expired" for event in up.get_events("transfer_failed")),
            "the expiry",
        )
        up.terminate()
    bob.start_receiver()
    time.sleep(1)
    assert list_delivered_files(bob.receive_directory) == []
