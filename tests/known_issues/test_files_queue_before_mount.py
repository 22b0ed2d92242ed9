"""A long queue resumes while the receiver cannot open its partial files."""

import time

import pytest
from files_support import MIB, list_delivered_files

from lab.process import wait_until
from tests.transfer.loop_disk import mount_file_system, requires_root

pytestmark = requires_root
SLOT_COUNT = 32


def create_sparse_files(directory, sizes):
    directory.mkdir()
    for index, size in enumerate(sizes):
        with (directory / f"{index:02}").open("wb") as file:
            file.truncate(size)
    return directory


def interrupt_send(sender, directory, partial_count):
    """Stop `send` once `partial_count` files of `directory` have acknowledged bytes."""
    send = sender.start_command("send", "bob", directory)

    def has_partial_files():
        events = send.get_events("progress")
        return len({each["id"] for each in events if each["acknowledged_bytes"]}) >= partial_count

    wait_until(has_partial_files, f"progress of {partial_count} files")
    send.terminate()


@pytest.mark.xfail(reason="fix27-1", strict=False)
def test_new_file_is_not_hidden_by_a_late_mount(alice, bob, tmp_path):
    (card := tmp_path / "card").mkdir()
    with mount_file_system(bob.receive_directory, "--bind", card):
        up = bob.start_receiver()
        interrupt_send(alice, create_sparse_files(tmp_path / "videos", [500 * MIB]), 1)
        up.terminate()
    up = bob.start_receiver()
    send = alice.start_command("send", "bob", create_sparse_files(tmp_path / "notes", [1000]))
    time.sleep(3)
    with mount_file_system(bob.receive_directory, "--bind", card):
        send.wait_for_success(60)
        up.terminate()
    assert "notes/00" in list_delivered_files(card)


@pytest.mark.xfail(reason="fix22-1", strict=False)
def test_new_file_runs_after_the_card_is_removed(alice, bob, tmp_path):
    (card := tmp_path / "card").mkdir()
    with mount_file_system(bob.receive_directory, "--bind", card):
        up = bob.start_receiver()
        videos = create_sparse_files(tmp_path / "videos", [50 * MIB] * SLOT_COUNT)
        interrupt_send(alice, videos, SLOT_COUNT)
        up.terminate()
    bob.start_receiver()
    alice.start_up()
    alice.run_command("send", "bob", create_sparse_files(tmp_path / "notes", [1000]), "--timeout=9")
