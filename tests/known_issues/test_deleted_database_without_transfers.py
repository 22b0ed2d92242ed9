"""The close writes a deleted database again, also if it has only a receive directory's identity."""

import time

import pytest

from lab import wait_until
from tests.known_issues.files_support import list_delivered_files, write_random_file
from tests.transfer.loop_disk import mount_file_system, requires_root

pytestmark = requires_root


@pytest.mark.parametrize("has_transfer", [False, True])
def test_mount_stays_expected(alice, bob, tmp_path, has_transfer):
    card = tmp_path / "card"
    card.mkdir()
    with mount_file_system(bob.receive_directory, "--bind", card):
        up = bob.start_receiver()
        wait_until(lambda: any(card.glob(".roamlink-*.identity")), "the identity file")
        if has_transfer:
            alice.run_command("send", "bob", write_random_file(tmp_path / "first", 10))
        time.sleep(1)  # No event marks the last commit.
        for path in (bob.state_directory / "transfers").glob("transfers.db*"):
            path.unlink()
        up.terminate()

    up = bob.start_receiver()
    alice.start_command("send", "bob", write_random_file(tmp_path / "report", 10))
    wait_until(
        lambda: up.get_events("transfer_failed") or up.get_events("file_received"), "the result"
    )
    assert list_delivered_files(bob.receive_directory) == []
