"""Fixtures and functions that the transfer cases share."""

import random

from lab.process import wait_until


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


def wait_for_progress(send, min_bytes=1):
    def has_progress():
        events = send.get_events("progress")
        return any(event["acknowledged_bytes"] >= min_bytes for event in events)

    wait_until(has_progress, f"{min_bytes} acknowledged bytes")


def format_expiry_option(expiry_s):
    return f"--partial-expiry={expiry_s / 3600:.8f}"
