"""`cancel` succeeds although it cannot change the record, and the file is delivered later.

The record file refuses writes and removal (`chattr +i`, in place of EIO or EROFS) during
`cancel`.

Expected ("A TransferFailedEvent follows when that is durable"): `cancel` fails, or the file
stays away.
"""

import subprocess
import time

import pytest
from files_support import (
    MIB,
    list_delivered_files,
    requires_root,
    wait_for_progress,
    write_random_file,
)

pytestmark = pytest.mark.xfail(reason="filesfix-7")


def check_cancellation_holds(alice, bob, tmp_path, side, has_write_error):
    source = write_random_file(tmp_path / "video", 100 * MIB)
    device, peer = (alice, "bob") if side == "sender" else (bob, "alice")
    up = bob.start_receiver()
    if side == "sender":
        up.terminate()
        alice.run_command("send", "--timeout=1", "bob", source, expected_status=1)
    else:
        send = alice.start_command("send", "bob", source)
        wait_for_progress(send)
        send.kill()
        up.terminate()
    records = list((device.state_directory / "transfers").glob("*.transfer"))
    if has_write_error:
        subprocess.run(["chattr", "+i", *records], check=True)
    try:
        status = device.start_command("cancel", "--peer", peer).wait_for_exit()
    finally:
        if has_write_error:
            subprocess.run(["chattr", "-i", *records], check=True)
    bob.start_receiver()
    alice.start_up()
    time.sleep(6)
    assert status != 0 or list_delivered_files(bob.receive_directory) == []


@requires_root
@pytest.mark.parametrize("side", ["sender", "receiver"])
def test_cancellation_holds_or_fails(alice, bob, tmp_path, side):
    check_cancellation_holds(alice, bob, tmp_path, side, has_write_error=True)
