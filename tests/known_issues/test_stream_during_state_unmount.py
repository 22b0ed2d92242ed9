"""A stream keeps its durable bytes if it is written while the state directory is unmounted."""

import base64
import json
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from lab import wait_until
from tests.transfer.loop_disk import mount_file_system, requires_root

pytestmark = requires_root

WRITE_SIZE = 1000


def start_application(device, **options):
    program = Path(__file__).with_name("files_application.py")
    application = device.start_application(sys.executable, program, json.dumps(options))
    application.wait_for_event("Registered")
    return application


def call_method(application, method, *arguments, transfer=None):
    reply_count = len(application.get_events("reply"))
    request = {"method": method, "arguments": arguments, "transfer": transfer}
    application.write_stdin(json.dumps(request).encode() + b"\n")
    replies = wait_until(lambda: application.get_events("reply")[reply_count:], method)
    return replies[0].get("value")


@pytest.mark.parametrize("has_hidden_directory", [True, False])
def test_durable_bytes_are_delivered(alice, bob, tmp_path, has_hidden_directory):
    """`transfers` stays below the mount point if the state directory was copied to its disk."""
    bob.start_up().terminate()
    state_directory = alice.state_directory
    disk = shutil.copytree(state_directory, tmp_path / "disk")
    if has_hidden_directory:
        (state_directory / "transfers").mkdir()
    data = base64.b64encode(b"x" * WRITE_SIZE).decode()
    with mount_file_system(state_directory, "--bind", disk):
        sender = start_application(alice)
        stream = call_method(sender, "open_stream", "bob", "log")
        sender.wait_for_event("StreamWritable")
        call_method(sender, "write_stream", 0, data, transfer=stream)
        wait_until(lambda: len(sender.get_events("StreamWritable")) == 2, "the first write")

        subprocess.run(["umount", "--lazy", state_directory], check=True)
        call_method(sender, "write_stream", WRITE_SIZE, data, transfer=stream)
        sender.wait_for_event("TransferFailed")
        subprocess.run(["mount", "--bind", disk, state_directory], check=True)

        event_count = len(sender.get_events("StreamWritable"))
        call_method(sender, "open_stream", "bob", "log")
        events = wait_until(lambda: sender.get_events("StreamWritable")[event_count:], "the offset")
        call_method(sender, "finish_stream", transfer=stream)
        start_application(bob, accepts_streams=True)

        def find_result():
            failures = sender.get_events("TransferFailed")
            changes = [event for event in failures if event["reason"] == "source_changed"]
            return sender.get_events("TransferCompleted") or changes

        result = wait_until(find_result, "the stream's result", 30)[0]
    assert result.get("size_bytes") == events[-1]["offset_bytes"], result
