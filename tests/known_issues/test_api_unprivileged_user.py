"""Two failures of an `up` that runs as an ordinary user. The tests need root for `setpriv`.

1. L6, U9: at the user's thread limit (RLIMIT_NPROC; TasksMax gives the same EAGAIN), incoming
files abort the process and so all its calls. `ThreadedTransferStorage::submit_task` starts up
to 16 workers on demand and lets std::system_error escape on the media thread, although one
worker would do. `AudioEngine::start` has the same pattern (not tested).
2. U4, "a killed process leaves nothing that blocks the next": after `sudo roamlink up` on the
user's state directory is killed, the user's commands fail with "cannot connect to
control.sock: Permission denied" until the file is deleted. `DeviceSession::connect` gives up
on EACCES without trying the lock, which is free.
"""

import os
import shutil
import subprocess
import tempfile
import time
from pathlib import Path

import pytest
from clients_support import add_phones, start_shell, start_up

pytestmark = pytest.mark.xfail(reason="api-15")

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="setpriv needs root")
USER_ID = 100_000 + os.getpid()
AS_USER = f"setpriv --reuid {USER_ID} --regid {USER_ID} --clear-groups"


@pytest.fixture
def phones(lab, fleet):
    alice, bob = add_phones(lab, fleet, "alice", "bob")
    with tempfile.TemporaryDirectory() as home:
        alice.state_directory = shutil.copytree(alice.state_directory, Path(home) / "state")
        subprocess.run(["chown", "-R", f"{USER_ID}:{USER_ID}", home], check=True)
        yield alice, bob
        lab.close()


def check_reception(phones, tmp_path, thread_limit):
    alice, bob = phones
    (photos := tmp_path / "photos").mkdir()
    for index in range(200):
        (photos / f"{index}.jpg").write_text("x")
    command = f"roamlink up --json --receive-dir {alice.state_directory}/inbox"
    receiver = start_shell(alice, f"exec prlimit --nproc={thread_limit} {AS_USER} {command}")
    receiver.wait_for_event("registered")
    time.sleep(1)
    bob.start_command("send", "alice", photos, "--timeout", 5).wait_for_exit(60)
    assert receiver.terminate() == 0, receiver.stderr_path.read_text()


def test_files_arrive_at_the_thread_limit(phones, tmp_path):
    check_reception(phones, tmp_path, thread_limit=14)


def check_start_after_root(phones, is_killed):
    alice, _ = phones
    start_shell(alice, f"{AS_USER} roamlink status").wait_for_success()
    process = start_up(alice)
    process.kill() if is_killed else process.terminate()
    start_shell(alice, f"exec {AS_USER} roamlink up --json").wait_for_event("registered")


def test_up_starts_after_a_killed_root_process(phones):
    check_start_after_root(phones, is_killed=True)
