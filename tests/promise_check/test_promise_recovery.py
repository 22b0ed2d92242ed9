"""A restarted recorder recovers the deliveries that programs reported as it was killed."""

import json
import sys

from lab.process import Process
from promise_check.deployment import Command
from promise_check.journal import Journal, find_recordings, recover_deliveries

PROGRAM = "import os, sys; print(input(), flush=True); print(os.readlink('/proc/self/fd/1'))"


def test_delivery_that_only_the_program_wrote_is_recovered_once(tmp_path):
    recorded, unrecorded = ({"event": "file_received", "id": text} for text in "ab")
    journal = Journal(tmp_path / "machine1-start0")
    log_stem = tmp_path / "machine1-start0" / "up"
    process = Process([], [sys.executable, "-c", PROGRAM], log_stem, is_stdout_file=True)
    Command(journal, process)
    process.write_stdin(f"{json.dumps(recorded)}\n".encode())
    process.close_stdin()
    process.wait_for_success()
    journal.close()
    assert process.stdout_path.samefile(process.stdout_path.read_text().split("\n")[1])
    with process.stdout_path.open("a") as stdout:
        stdout.write(f"{json.dumps(unrecorded)}\n{{")

    (record,) = recover_deliveries(find_recordings(tmp_path, 1))
    assert record["event"] == unrecorded
    journal = Journal(tmp_path / "machine1-start1")
    journal.write_record("recovered_event", **record)
    journal.close()
    assert recover_deliveries(find_recordings(tmp_path, 1)) == []
