"""A suspended file resumes once it is readable, however many other sources are missing."""

from files_support import write_random_file
from operator_support import poll_until

from lab import wait_until


def test_file_resumes_beside_missing_directories(alice, bob, tmp_path):
    directory_count = 70  # Above the limit of 64 concurrent checks.
    card, documents = tmp_path / "card", tmp_path / "documents"
    for index in range(directory_count):
        write_random_file(card / str(index) / "tile", 10)
    draft, report = (write_random_file(documents / name, 10) for name in ("draft", "report"))
    bob.start_receiver().terminate()
    alice.run_command("send", "bob", card, draft, report, "--timeout=1", expected_status=1)
    draft.unlink()
    for directory in (card, documents):
        directory.rename(directory.with_suffix(".absent"))
    bob.start_receiver()
    up = alice.start_up()
    wait_until(lambda: len(up.get_events("transfer_failed")) == directory_count + 2, "suspensions")
    documents.with_suffix(".absent").rename(documents)
    assert poll_until((bob.receive_directory / "report").exists, 40)
