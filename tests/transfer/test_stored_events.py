"""A result is reported only once it is stored, and stays stored until it is reported."""

import contextlib
import signal
import subprocess
import time

import pytest

from lab.process import wait_until
from tests.known_issues.files_support import list_delivered_files, write_random_file
from tests.transfer.loop_disk import requires_root

FILE_COUNT = 500


@contextlib.contextmanager
def make_immutable(*paths):
    subprocess.run(["chattr", "-R", "+i", *paths], check=True)
    try:
        yield
    finally:
        subprocess.run(["chattr", "-R", "-i", *paths], check=True)


@requires_root
def test_expiry_that_cannot_be_stored_is_not_reported(alice, bob, tmp_path):
    (subdirectory := bob.receive_directory / "photos").mkdir(parents=True)
    photos = write_random_file(tmp_path / "photos/a.jpg", 1000).parent
    up = bob.start_receiver("--partial-expiry=0.001")  # 3.6 s
    with make_immutable(subdirectory):  # The rename fails.
        alice.run_command("send", "bob", photos, expected_status=1)
    with make_immutable(bob.receive_directory, bob.state_directory / "transfers"):
        time.sleep(6)
        up.terminate()
    assert "expired" not in [event["reason"] for event in up.get_events("transfer_failed")]
    bob.start_receiver().wait_for_event("file_received")
    assert list_delivered_files(bob.receive_directory) == ["photos/a.jpg"]


def wait_for_failures(sender, stopped_up, count):
    """Waits until the stopped `up` and the next one have together reported `count` transfers."""
    processes = [stopped_up, sender.start_up()]
    wait_until(
        lambda: (
            len({e["id"] for up in processes for e in up.get_events("transfer_failed")}) == count
        ),
        f"{count} failures",
    )


def test_sigterm_loses_no_failure(alice, bob, tmp_path):
    bob.start_up().terminate()
    for index in range(FILE_COUNT):
        write_random_file(tmp_path / "photos" / str(index), 10)
    alice.run_command("send", "bob", tmp_path / "photos", "--timeout=1", expected_status=1)
    bob.start_receiver("--max-file-size=1")
    up = alice.start_command("up")
    up.wait_for_event("transfer_failed")
    assert up.terminate() == 0
    wait_for_failures(alice, up, FILE_COUNT)


def test_unacknowledged_hangup_loses_no_failure(alice, bob, tmp_path):
    carol = bob.pool.add_device("carol")
    receiver, caller = bob.start_receiver("--max-file-size=1"), carol.start_up()
    up = alice.start_up()
    carol.start_call("alice", "--silent")
    alice.run_command("send", "bob", write_random_file(tmp_path / "empty", 0))
    receiver.pause()
    caller.pause()
    photo = write_random_file(tmp_path / "photo", 10)
    alice.run_command("send", "bob", photo, "--timeout=0.3", expected_status=1)
    up.send_signal(signal.SIGTERM)
    time.sleep(0.3)  # `up` waits 1 s for carol's acknowledgement.
    receiver.resume()
    assert up.wait_for_exit() == 0
    wait_for_failures(alice, up, 1)


@pytest.mark.parametrize("has_copy", [True, False])
def test_damaged_database_is_reported_and_rebuilt(alice, bob, tmp_path, has_copy):
    bob.start_receiver().terminate()
    photos = [write_random_file(tmp_path / f"photo{index}.jpg", 10) for index in range(3)]
    alice.run_command("send", "bob", *photos, "--timeout=0.5", expected_status=1)
    path = alice.state_directory / "transfers" / "transfers.db"
    path.write_bytes(path.read_bytes().replace(b"photo1.jpg", b"photo7.jpg"))
    if not has_copy:
        path.with_name("transfers.db.copy").unlink()
        del photos[1]
    bob.start_receiver()
    up = alice.start_up()
    wait_until(lambda: len(up.get_events("transfer_completed")) == len(photos), "the transfers")
    assert ("no transfer is lost" if has_copy else "2 transfers were recovered") in up.read_stderr()
    assert list_delivered_files(bob.receive_directory) == [photo.name for photo in photos]
