"""A sender is killed during a confirmation, and its disk fills before the next start."""

import shutil
import subprocess

import pytest
from files_support import list_delivered_files, start_up_with_library, write_random_file

from lab import wait_until
from tests.transfer.loop_disk import mount_file_system, requires_root

pytestmark = requires_root


def write_photos(tmp_path, size):
    return [write_random_file(tmp_path / "photos" / f"{index}.jpg", size) for index in range(40)]


def set_free_inode_count(directory, count):
    options = f"remount,nr_inodes={len(list(directory.iterdir())) + 1 + count}"
    subprocess.run(["mount", "-o", options, directory], check=True)


@pytest.fixture
def record_directory(alice, bob, tmp_path):
    """Alice's record directory: a tmpfs that holds an undo log."""
    bob.start_receiver()
    up = start_up_with_library(alice, tmp_path, "files_kill_before_undo_log_removal.c")
    send = alice.start_command("send", "bob", *write_photos(tmp_path, 10))
    up.wait_for_exit()
    send.kill()
    directory = alice.state_directory / "transfers"
    stored_directory = directory.rename(tmp_path / "transfers")
    assert list(stored_directory.glob("*.undo"))
    with mount_file_system(directory, "-t", "tmpfs", "-o", "size=1m,mode=700", "tmpfs"):
        shutil.copytree(stored_directory, directory, dirs_exist_ok=True)
        yield directory


def test_sender_with_an_undo_log_and_no_free_inode_sends(alice, bob, record_directory, tmp_path):
    set_free_inode_count(record_directory, 0)
    alice.run_command("send", "bob", write_random_file(tmp_path / "map.pdf", 10))
    # The log has the only records of the other photos.
    send = alice.run_command("send", "bob", tmp_path / "photos" / "0.jpg", expected_status=1)
    assert "free space and inodes" in send.read_stderr()
    alice.run_command("send", "bob", *(tmp_path / "photos").iterdir())
    assert len(list_delivered_files(bob.receive_directory)) == 41
    assert not list(record_directory.glob("*.undo"))


@pytest.mark.parametrize("name", ["map.pdf", "photos/0.jpg"])
def test_edited_files_that_were_restored_as_id_markers_are_sent(
    alice, record_directory, tmp_path, name
):
    write_random_file(tmp_path / "map.pdf", 10)
    filler = record_directory / "filler"
    filler.write_bytes(bytes(shutil.disk_usage(record_directory).free))
    alice.run_command("send", "bob", tmp_path / name)
    filler.unlink()
    alice.run_command("send", "bob", *write_photos(tmp_path, 20))


def test_superseded_records_block_no_confirmation_after_inodes_are_freed(
    alice, bob, record_directory, tmp_path
):
    set_free_inode_count(record_directory, 0)
    alice.start_up()
    photos = sorted((tmp_path / "photos").iterdir())
    for photo in photos[:2]:
        alice.run_command("send", "bob", write_random_file(photo, 20))
    set_free_inode_count(record_directory, 10_000)
    wait_until(lambda: not any(record_directory.glob("*.undo")), "the deletion of the undo log")
    alice.run_command("send", "bob", photos[2])
    alice.run_command("send", "bob", *photos[3:])
    assert len(list_delivered_files(bob.receive_directory)) == 42
