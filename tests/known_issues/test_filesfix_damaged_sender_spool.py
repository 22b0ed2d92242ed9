"""Damage in the sender's spool reaches the receiving application (files-8 at the other end; T1,
T19).

alice stores 1 MiB of an open stream while bob is offline, and one byte of her spool changes.

Expected: bob reads the bytes that were written, or nothing.
"""

import pytest
from files_support import MIB, Application, list_partial_files, make_random_bytes

pytestmark = pytest.mark.xfail(reason="filesfix-9")


def check_receiver_reads_written_bytes(alice, bob, has_damage):
    content = make_random_bytes(MIB)
    Application(bob, accepts_streams=True).process.kill()
    sender = Application(alice)
    stream = sender.call_method("open_stream", "bob", "log")
    sender.wait_for_event("StreamWritable")
    sender.write_stream(stream, 0, content)
    sender.wait_for_event("StreamWritable", offset_bytes=MIB)
    sender.process.kill()
    if has_damage:
        (spool,) = list_partial_files(alice.state_directory / "transfers")
        with spool.open("r+b") as file:
            file.seek(1000)
            file.write(bytes([content[1000] ^ 1]))
    receiver = Application(bob, accepts_streams=True)
    sender = Application(alice)
    event = sender.wait_for_event("TransferProgress", "TransferFailed")
    if event["event"] == "TransferProgress":
        is_intact = receiver.read_stream(stream, MIB) in (content, None)
        assert is_intact


def test_damaged_spool_is_not_sent(alice, bob):
    check_receiver_reads_written_bytes(alice, bob, has_damage=True)
