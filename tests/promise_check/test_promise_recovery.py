"""Events that programs wrote and a killed recorder had not yet read are recovered."""

import json
import sys

from lab.process import Process
from promise_check.deployment import Command
from promise_check.journal import (
    Journal,
    create_frame_record,
    find_recordings,
    recover_deliveries,
    recover_timed_events,
)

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


def test_frames_that_only_the_programs_wrote_are_recovered(tmp_path):
    events = [{"event": "sent", "time": index, "frame": f"806f0{index}00"} for index in (1, 2, 3)]
    lines = [json.dumps(event) for event in ({"event": "ready"}, *events)]
    (tmp_path / "program.out").write_text("\n".join([*lines, '{"event":']))
    records = [
        {"type": "command", "id": 0, "stdout_path": "program.out"},
        {"type": "probe", "id": 1, "stdout_path": "program.out", "call": 4, "phone": "phone4"},
        {"type": "event", "id": 0, "event": {"event": "ready"}},
        {"type": "event", "id": 0, "event": events[0]},
    ]
    records += [create_frame_record(records[1], event) for event in events[:2]]

    assert recover_timed_events(tmp_path, records) == [
        {"type": "event", "time": 2, "id": 0, "event": events[1]},
        {"type": "event", "time": 3, "id": 0, "event": events[2]},
        {"type": "sent", "time": 3, "id": 1, "call": 4, "phone": "phone4", "data": "8:806f03"},
    ]
