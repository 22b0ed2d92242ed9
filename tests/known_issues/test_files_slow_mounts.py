"""A mount that answers late or not at all delays no transfer that does not use it."""

import contextlib
import errno
import os
import select
import struct
import subprocess
import threading
import time
from pathlib import Path

import pytest
from operator_support import poll_until

from lab import wait_until

pytestmark = pytest.mark.skipif(
    os.geteuid() != 0 or not os.access("/dev/fuse", os.W_OK), reason="mounting FUSE needs root"
)

FUSE_INIT = 26
FUSE_PARALLEL_DIROPS = 1 << 18


def serve_requests(device, delay_s, stop_event):
    """Fail each FUSE request after `delay_s`, like a soft mount whose server is down."""
    replies = []
    while not stop_event.is_set():
        if select.select([device], [], [], 0.01)[0]:
            _, opcode, request_id = struct.unpack_from("<IIQ", device.read(1 << 20))
            if opcode == FUSE_INIT:
                device.write(
                    struct.pack("<IiQ4I48x", 80, 0, request_id, 7, 31, 0, FUSE_PARALLEL_DIROPS)
                )
            else:
                reply = struct.pack("<IiQ", 16, -errno.EHOSTDOWN, request_id)
                replies.append((time.monotonic() + delay_s, reply))
        while replies and replies[0][0] <= time.monotonic():
            with contextlib.suppress(OSError):  # The request was interrupted.
                device.write(replies.pop(0)[1])


@contextlib.contextmanager
def mount_failing_file_system(mount_point, delay_s):
    with Path("/dev/fuse").open("r+b", buffering=0) as device:
        options = f"fd={device.fileno()},rootmode=40000,user_id=0,group_id=0"
        command = ["mount", "-i", "-t", "fuse", "-o", options, "share", mount_point]
        subprocess.run(command, pass_fds=[device.fileno()], check=True)
        stop_event = threading.Event()
        server = threading.Thread(target=serve_requests, args=(device, delay_s, stop_event))
        server.start()
        try:
            yield
        finally:
            stop_event.set()
            server.join()
            device.close()
            subprocess.run(["umount", "--lazy", mount_point], check=True)


@pytest.mark.parametrize(
    ("directory_count", "delay_s"),
    [
        pytest.param(2, 8, id="slow"),
        pytest.param(10, 3600, id="unresponsive"),
    ],
)
def test_suspended_file_resumes_beside_failing_mount(
    alice, bob, tmp_path, directory_count, delay_s
):
    card, share = tmp_path / "card", tmp_path / "share"
    sources = [
        card / "photo",
        *(share / f"{index}/{index}.pdf" for index in range(directory_count)),
    ]
    for source in sources:
        source.parent.mkdir(parents=True)
        source.write_text(source.name)
    bob.start_receiver().terminate()
    alice.run_command("send", "bob", *sources, "--timeout=1", expected_status=1)
    for directory in (card, share):
        directory.rename(directory.with_suffix(".absent"))
    share.mkdir()
    bob.start_receiver()
    up = alice.start_up()
    wait_until(lambda: len(up.get_events("transfer_failed")) == len(sources), "the suspensions")
    with mount_failing_file_system(share, delay_s):
        card.with_suffix(".absent").rename(card)
        assert poll_until((bob.receive_directory / "photo").exists, 25)


@pytest.mark.parametrize("expiry_hours", [0.001, 168])
def test_up_sends_beside_former_receive_directory(alice, bob, tmp_path, expiry_hours):
    up = bob.start_receiver()
    note = tmp_path / "note"
    note.write_text("note")
    videos = [tmp_path / f"{index}.mp4" for index in range(20)]
    subprocess.run(["truncate", "-s", "300M", *videos], check=True)
    send = alice.start_command("send", "bob", *videos)
    wait_until(lambda: len(send.get_events("transfer_started")) >= len(videos), "the starts")
    alice.run_command("cancel", "--peer", "bob")
    wait_until(lambda: not any(bob.receive_directory.glob("*.part")), "the deletions")
    up.terminate()
    alice.start_receiver()
    with mount_failing_file_system(bob.receive_directory, 3600):
        bob.start_up(f"--receive-dir={tmp_path / 'new-inbox'}", f"--partial-expiry={expiry_hours}")
        time.sleep(6)
        bob.start_command("send", "alice", note)
        assert poll_until((alice.receive_directory / "note").exists, 5)


@pytest.mark.parametrize("sender_action", ["none", "cancel", "resume"])
def test_up_sends_beside_unfinished_files_in_former_directory(alice, bob, tmp_path, sender_action):
    carol = bob.pool.add_device("carol")
    carol.start_receiver()
    up = bob.start_receiver()
    note = tmp_path / "note"
    note.write_text("note")
    videos = [tmp_path / f"{index}.mp4" for index in range(20)]
    subprocess.run(["truncate", "-s", "300M", *videos], check=True)
    send = alice.start_command("send", "bob", *videos)
    wait_until(lambda: len(send.get_events("transfer_started")) >= len(videos), "the starts")
    send.kill()
    up.terminate()
    with mount_failing_file_system(bob.receive_directory, 3600):
        bob.start_up(f"--receive-dir={tmp_path / 'new-inbox'}")
        if sender_action == "cancel":
            alice.start_command("cancel", "--peer", "bob")
        elif sender_action == "resume":
            alice.start_up()
        time.sleep(7)
        note_send = bob.start_command("send", "carol", note)
        assert poll_until((carol.receive_directory / "note").exists, 10)
        assert note_send.wait_for_exit() == 0
