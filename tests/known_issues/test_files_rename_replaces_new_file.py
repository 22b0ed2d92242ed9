"""Without RENAME_NOREPLACE and hard links, a received file replaces one that was just created."""

import pytest
from files_support import list_delivered_files, start_up_with_library, write_random_file

pytestmark = pytest.mark.xfail(reason="a limit: see docs/receive-directory.md")


def test_both_files_exist(alice, bob, tmp_path):
    options = ["--receive-dir", bob.receive_directory]
    start_up_with_library(bob, tmp_path, "files_plain_rename.c", *options)
    alice.run_command("send", "bob", write_random_file(tmp_path / "report", 10))
    assert list_delivered_files(bob.receive_directory) == ["report", "report (1)"]
