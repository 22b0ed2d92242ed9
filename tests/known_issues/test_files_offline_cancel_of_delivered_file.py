"""A sender reports "Cancelled" for delivered files if the receiver cannot answer."""

import time

import pytest
from files_support import start_up_with_slow_sync, write_directory

pytestmark = pytest.mark.xfail(reason="files-28")


def list_cancelled_and_delivered_ids(alice, bob, tmp_path, is_receiver_stopped):
    receiver = start_up_with_slow_sync(bob, tmp_path, "--receive-dir", bob.receive_directory)
    send = alice.start_command("send", "bob", write_directory(tmp_path / "photos", 500, 5_000))
    receiver.wait_for_event("file_received")
    send.kill()
    time.sleep(3)
    if is_receiver_stopped:
        receiver.terminate()
    cancel = alice.run_command("cancel", "--peer", "bob")
    cancelled_ids = {event["id"] for event in cancel.get_events("transfer_cancelled")}
    return sorted(cancelled_ids & {event["id"] for event in receiver.get_events("file_received")})


def test_cancelled_file_was_not_delivered(alice, bob, tmp_path):
    assert list_cancelled_and_delivered_ids(alice, bob, tmp_path, is_receiver_stopped=True) == []
