"""A mount that does not answer affects no transfer that does not use it."""

import contextlib
import os
import shutil
import subprocess

import pytest

from lab import wait_until
from tests.known_issues.files_support import list_entries

TIMEOUT_S = 60

pytestmark = pytest.mark.skipif(
    os.geteuid() != 0 or not os.access("/dev/fuse", os.W_OK), reason="mounting FUSE needs root"
)


@contextlib.contextmanager
def mount_unresponsive_file_system(path):
    """Blocks each access below `path`, a symbolic link into a private mount namespace."""
    mount_point = path.with_suffix(".mount")
    mount_point.mkdir()
    options = "fd=3,rootmode=40000,user_id=0,group_id=0"
    script = f'exec 3<>/dev/fuse && mount -i -t fuse -o {options} share "$0" && echo && exec cat'
    command = ["unshare", "--mount", "sh", "-c", script, mount_point]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder:
        assert holder.stdout.readline()
        path.symlink_to(f"/proc/{holder.pid}/root{mount_point}")
        try:
            yield
        finally:
            path.unlink()


def test_suspended_file_resumes_while_another_mount_is_unresponsive(alice, bob, tmp_path):
    sources = [tmp_path / "share" / "map", tmp_path / "card" / "photo"]
    for source in sources:
        source.parent.mkdir()
        source.write_text(source.name)
    bob.start_receiver().terminate()
    send = alice.start_command("send", "bob", *sources)
    wait_until(lambda: len(send.get_events("transfer_interrupted")) >= 2, "both files in the queue")
    send.terminate()
    for source in sources:
        source.parent.rename(source.parent.with_suffix(".absent"))
    up = alice.start_up()
    bob.start_receiver()
    wait_until(lambda: len(up.get_events("transfer_failed")) >= 2, "both suspensions", TIMEOUT_S)

    def restore_and_receive(source):
        source.parent.with_suffix(".absent").rename(source.parent)
        wait_until((bob.receive_directory / source.name).exists, source.name, TIMEOUT_S)

    with mount_unresponsive_file_system(sources[0].parent):
        restore_and_receive(sources[1])
    restore_and_receive(sources[0])


def test_send_ignores_the_unresponsive_directory_of_a_cancelled_transfer(alice, bob, tmp_path):
    video, note = tmp_path / "video", tmp_path / "note"
    note.write_text("note")
    with video.open("wb") as file:
        file.truncate(1 << 30)
    up = bob.start_receiver()
    send = alice.start_command("send", "bob", video)
    send.wait_for_event("transfer_started")
    send.kill()
    bob.run_command("cancel", send.get_events("transfer_started")[0]["id"])
    wait_until(lambda: not list_entries(bob.receive_directory), "the deletion", TIMEOUT_S)
    up.terminate()
    alice.start_receiver()
    shutil.rmtree(bob.receive_directory)
    with mount_unresponsive_file_system(bob.receive_directory):
        bob.start_command("send", "alice", note).wait_for_success()
