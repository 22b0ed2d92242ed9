"""`cancel` at the sender prints "Cancelled" for files that the online receiver has delivered.

alice's `send` of a directory is killed, and she runs `cancel --peer bob` while bob is online.

Expected: each file that is reported as cancelled is absent at bob (files-28, at the other
end).
"""

import time

import pytest
from files_support import list_delivered_files, wait_for_progress, write_directory

from lab.process import wait_until

pytestmark = pytest.mark.xfail(reason="filesfix-4, filesfix-9")


def check_cancelled_files_are_absent(alice, bob, tmp_path, file_count, file_size):
    directory = write_directory(tmp_path / "photos", file_count, file_size)
    bob.start_receiver()
    send = alice.start_command("send", "bob", directory)
    if file_count > 2:
        wait_until(lambda: len(send.get_events("transfer_completed")) > 100, "100 files")
    else:
        wait_for_progress(send)
    send.terminate()
    time.sleep(1)
    before = {each["id"]: each["name"] for each in send.events if "name" in each and "id" in each}
    cancel = alice.start_command("cancel", "--peer", "bob")
    cancel.wait_for_exit(60)
    delivered = set(list_delivered_files(bob.receive_directory))
    cancelled = {before.get(each["id"], "") for each in cancel.get_events("transfer_cancelled")}
    assert cancelled
    assert cancelled & delivered == set()


def test_cancelled_files_are_absent(alice, bob, tmp_path):
    check_cancelled_files_are_absent(alice, bob, tmp_path, 1000, 20_000)
