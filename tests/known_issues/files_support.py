"""Fixtures and functions that the transfer cases share."""

import random
import subprocess
from pathlib import Path

from lab.process import wait_until
from lab.sandbox import find_program

MIB = 1 << 20


def make_random_bytes(size, seed=0):
    return random.Random(seed).randbytes(size)


def write_random_file(path, size, seed=0):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(make_random_bytes(size, seed))
    return path


def list_delivered_files(directory):
    return sorted(
        str(path.relative_to(directory))
        for path in directory.rglob("*")
        if not path.name.startswith(".roamlink-") and path.is_file()
    )


def list_entries(directory):
    """Return the names in a receive directory, without the identity file that a mount gives it."""
    return sorted(path.name for path in directory.iterdir() if path.suffix != ".identity")


def wait_for_progress(send, min_bytes=1):
    def has_progress():
        events = send.get_events("progress")
        return any(event["acknowledged_bytes"] >= min_bytes for event in events)

    wait_until(has_progress, f"{min_bytes} acknowledged bytes")


def start_up_with_library(device, tmp_path, source_name, *options):
    """Start `up` with the C file `source_name` preloaded."""
    library = tmp_path / "preload.so"
    source = Path(__file__).parent / source_name
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source], check=True)
    command = [find_program("roamlink"), "up", "--json", "--state-dir", device.state_directory]
    up = device.pool.start_process("env", f"LD_PRELOAD={library}", *command, *options)
    up.wait_for_event("registered")
    return up


def write_directory(directory, file_count, file_size):
    for index in range(file_count):
        write_random_file(directory / f"IMG_{index:05}.jpg", file_size, index)
    return directory
