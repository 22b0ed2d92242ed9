"""`confirm` succeeds and is discarded while a resubmitted transfer waits for the receiver.

alice's application is killed after a delivery and before `confirm`. After the restart it
submits the transfer again, as the documents say, gets the repeated TransferCompleted,
confirms it and closes. bob is offline then. The next run uses the same name for new content.

Expected, as on a81bf76: the confirmation holds, so the next run starts a new transfer.
"""

import time

import pytest
from files_support import Application, write_random_file

pytestmark = pytest.mark.xfail(reason="filesfix-1")


def check_confirmation_holds(alice, bob, tmp_path, kind, is_receiver_online):
    options = {"receive_directory": bob.receive_directory, "accepts_streams": True}
    source = write_random_file(tmp_path / "report", 1000)
    request = ("open_stream", "bob", "log") if kind == "stream" else ("send_file", "bob", source)
    receiver, sender = Application(bob, **options), Application(alice)
    first_id = sender.call_method(*request)
    if kind == "stream":
        sender.wait_for_event("StreamWritable")
        sender.write_stream(first_id, 0, b"monday")
        sender.call_method("finish_stream", transfer=first_id)
    sender.wait_for_event("TransferCompleted")
    sender.process.kill()
    if not is_receiver_online:
        receiver.process.kill()

    sender = Application(alice)
    assert sender.call_method(*request) == first_id
    sender.wait_for_event("TransferCompleted")
    time.sleep(2)
    sender.call_method("confirm", transfer=first_id)
    time.sleep(1)
    sender.process.close_stdin()
    sender.process.wait_for_exit()

    if not is_receiver_online:
        Application(bob, **options)
    sender = Application(alice)
    second_id = sender.call_method(*request)
    time.sleep(2)
    assert second_id != first_id, [event["event"] for event in sender.process.events]


@pytest.mark.parametrize("kind", ["stream", "file"])
def test_confirmation_holds_while_receiver_is_offline(alice, bob, tmp_path, kind):
    check_confirmation_holds(alice, bob, tmp_path, kind, is_receiver_online=False)
