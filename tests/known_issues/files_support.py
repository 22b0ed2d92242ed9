"""Fixtures and functions that the transfer cases share."""

import base64
import contextlib
import json
import os
import random
import subprocess
import sys
from pathlib import Path

import pytest

from lab.process import wait_until

APPLICATION_PATH = Path(__file__).with_name("files_application.py")
MIB = 1 << 20

requires_root = pytest.mark.skipif(os.geteuid() != 0, reason="mounting needs root")


class RequestError(Exception):
    """A method of the library raised `RoamlinkError`."""


class Application:
    """A separate process that uses the library as `device`."""

    def __init__(self, device, **options):
        self.process = device.start_application(
            sys.executable, "-B", APPLICATION_PATH, json.dumps(options, default=str)
        )
        self.process.wait_for_event("Registered")

    def call_method(self, method, *arguments, transfer=None):
        reply_count = len(self.process.get_events("reply"))
        request = {"method": method, "arguments": arguments, "transfer": transfer}
        self.process.write_stdin(json.dumps(request, default=str).encode() + b"\n")
        (reply,) = wait_until(lambda: self.process.get_events("reply")[reply_count:], method)
        if "error" in reply:
            raise RequestError(reply["error"])
        return reply["value"]

    def wait_for_event(self, *names, start_index=0, timeout_s=20.0, **fields):
        """Return the first event from `start_index` on that has one of `names`, and `fields`."""

        def find_event():
            for event in self.process.events[start_index:]:
                if event["event"] in names and fields.items() <= event.items():
                    return event
            return None

        return wait_until(find_event, f"an event of {names} with {fields}", timeout_s)

    def get_event_count(self):
        return len(self.process.events)

    def write_stream(self, transfer, offset, data):
        """Write `data`, of at most 2 MiB, in one call."""
        encoded = base64.b64encode(data).decode()
        assert self.call_method("write_stream", offset, encoded, transfer=transfer) == len(data)

    def read_stream(self, transfer, size=None):
        """Read `size` bytes from offset 0, or up to `is_end`. Return None after a failure."""
        content = b""
        while size is None or len(content) < size:
            start_index = self.get_event_count()
            self.call_method("read_stream", len(content), MIB, transfer=transfer)
            event = self.wait_for_event(
                "StreamData", "TransferFailed", start_index=start_index, transfer=transfer
            )
            if event["event"] == "TransferFailed":
                return None
            content += base64.b64decode(event["data"])
            if event["is_end"]:
                break
        return content


def make_random_bytes(size, seed=0):
    return random.Random(seed).randbytes(size)


def write_random_file(path, size, seed=0):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(make_random_bytes(size, seed))
    return path


def write_directory(directory, file_count, file_size):
    for index in range(file_count):
        write_random_file(directory / f"IMG_{index:05}.jpg", file_size, index)
    return directory


def list_delivered_files(directory):
    return sorted(
        str(path.relative_to(directory))
        for path in directory.rglob("*")
        if not path.name.startswith(".roamlink-") and path.is_file()
    )


def list_partial_files(directory):
    return sorted(directory.glob(".roamlink-*.part"))


def wait_for_progress(send, min_bytes=1):
    def has_progress():
        events = send.get_events("progress")
        return any(event["acknowledged_bytes"] >= min_bytes for event in events)

    wait_until(has_progress, f"{min_bytes} acknowledged bytes")


def format_expiry_option(expiry_s):
    return f"--partial-expiry={expiry_s / 3600:.8f}"


@contextlib.contextmanager
def mount_file_system(mount_point, *arguments):
    """Run `mount ARGUMENTS MOUNT_POINT`, and unmount at the end of the context."""
    mount_point.mkdir(parents=True, exist_ok=True)
    subprocess.run(["mount", *map(str, arguments), mount_point], check=True)
    try:
        yield mount_point
    finally:
        subprocess.run(["umount", "--lazy", mount_point], check=False)


def create_ext4_image(path, size):
    with path.open("wb") as image:
        image.truncate(size)
    subprocess.run(["mkfs.ext4", "-q", "-b", "4096", "-m", "0", path], check=True)
    return path
