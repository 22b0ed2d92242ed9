"""A partial file stays in a receive directory that is renamed during its transfer."""

import pytest
from files_support import MIB, list_delivered_files, wait_for_progress, write_random_file

pytestmark = pytest.mark.xfail(reason="api7-8", strict=False)


def test_renamed_receive_directory_keeps_no_partial_file(lab, fleet, tmp_path):
    alice, bob = (fleet.add_phone(name, wifi=lab.add_wifi()) for name in ("alice", "bob"))
    send = alice.start_command("send", "bob", write_random_file(tmp_path / "report", 8 * MIB))
    wait_for_progress(send)
    renamed_directory = bob.receive_directory.rename(tmp_path / "renamed")
    send.wait_for_success(60)
    directories = (bob.receive_directory, renamed_directory)
    assert [name for path in directories for name in list_delivered_files(path)] == ["report"]
    assert list(renamed_directory.glob(".roamlink-*.part")) == []
