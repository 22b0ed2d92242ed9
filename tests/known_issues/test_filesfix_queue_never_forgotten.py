"""A file that `up` delivered from the queue is never forgotten (side effect of files-13).

alice queues a report with `send --timeout`, and `up` delivers it, as the message says. Many
expiries later she sends a file of that path again; bob has deleted his copy.

Expected: bob gets the file.
"""

import time

import pytest
from files_support import format_expiry_option, list_delivered_files, write_random_file

from lab.process import wait_until

pytestmark = pytest.mark.xfail(reason="filesfix-6")

EXPIRY_S = 3


def check_later_send_delivers(alice, bob, tmp_path, is_queued, is_edited):
    source = write_random_file(tmp_path / "report", 1000)
    bob.start_receiver().terminate()
    if is_queued:
        alice.run_command("send", "--timeout=1", "bob", source, expected_status=1)
    bob.start_receiver(format_expiry_option(EXPIRY_S))
    alice.start_up(format_expiry_option(EXPIRY_S))
    if not is_queued:
        alice.run_command("send", "bob", source)
    wait_until((bob.receive_directory / "report").exists, "the first delivery")
    time.sleep(4 * EXPIRY_S)
    (bob.receive_directory / "report").unlink()
    if is_edited:
        write_random_file(source, 2000)
    status = alice.start_command("send", "bob", source).wait_for_exit()
    assert (status, list_delivered_files(bob.receive_directory)) == (0, ["report"])


@pytest.mark.parametrize("is_edited", [False, True])
def test_later_send_delivers_after_queued_delivery(alice, bob, tmp_path, is_edited):
    check_later_send_delivers(alice, bob, tmp_path, True, is_edited)
