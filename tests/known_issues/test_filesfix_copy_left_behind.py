"""An interrupted copy of a partial file to another file system is never deleted.

Expected: cancellation deletes the partial data.
"""

import time

import pytest
from files_support import (
    MIB,
    create_ext4_image,
    mount_file_system,
    requires_root,
    wait_for_progress,
    write_random_file,
)

from lab.process import wait_until

pytestmark = pytest.mark.xfail(reason="filesfix-8")


def check_cancellation_frees_space(alice, bob, tmp_path, interrupts_copy):
    source = write_random_file(tmp_path / "video", 250 * MIB)
    image = create_ext4_image(tmp_path / "card.img", 400 * MIB)
    with mount_file_system(tmp_path / "card", "-o", "loop", image) as card:
        up = bob.start_receiver()
        send = alice.start_command("send", "bob", source)
        wait_for_progress(send, 100 * MIB)
        send.kill()
        up.terminate()
        up = bob.start_up("--receive-dir", card / "in")
        send = alice.start_command("send", "bob", source)
        if interrupts_copy:
            wait_until(lambda: list(card.glob("in/.*.copy")), "the copy")
        else:
            send.wait_for_event("transfer_started")
        up.kill()
        send.kill()
        bob.start_up("--receive-dir", card / "in")
        bob.run_command("cancel", "--peer", "alice")
        time.sleep(2)
        assert [path.name for path in (card / "in").iterdir()] == []


@requires_root
def test_cancellation_deletes_interrupted_copy(alice, bob, tmp_path):
    check_cancellation_frees_space(alice, bob, tmp_path, interrupts_copy=True)
