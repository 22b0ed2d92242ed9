"""A copy of the transfer database that release 0.4.0 has left outdated hides no intact row."""

import contextlib
import shutil
import sqlite3

import pytest

from tests.known_issues.files_support import write_random_file


def restore_copy(directory, backup):
    """Leave the files as release 0.4.0 does, which updates neither the copy nor its number."""
    for path in backup.glob("transfers.db.copy*"):
        shutil.copy(path, directory)
    with contextlib.closing(sqlite3.connect(directory / "transfers.db")) as primary, primary:
        primary.execute("ATTACH ? AS backup", [str(backup / "transfers.db.copy")])
        primary.execute("REPLACE INTO main.latest_commit SELECT * FROM backup.latest_commit")


@pytest.mark.parametrize("is_damaged", [True, False])
def test_intact_rows_stay_queued(alice, bob, tmp_path, is_damaged):
    bob.start_up().terminate()
    alice.start_up().terminate()
    directory = alice.state_directory / "transfers"
    backup = shutil.copytree(directory, tmp_path / "backup")
    photos = [write_random_file(tmp_path / f"photo{index}.jpg", 10) for index in range(3)]
    alice.run_command("send", "bob", *photos, "--timeout=0.5", expected_status=1)
    restore_copy(directory, backup)
    if is_damaged:
        path = directory / "transfers.db"
        path.write_bytes(path.read_bytes().replace(b"photo1.jpg", b"photo7.jpg"))

    alice.start_up()
    names = {transfer["name"] for transfer in alice.get_status()["transfers"]}
    assert names >= {"photo0.jpg", "photo2.jpg"}
