"""What one start of the recorder on one machine observed, as JSON lines. `merge` reads them.

Each record is written at once, so a killed recorder leaves everything up to that instant. Every
record has a `type`, and a `time` on the machine's monotonic clock.
"""

import contextlib
import itertools
import json
import threading
import time
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

from promise_check.history import FaultKind

Record = dict[str, Any]

JOURNAL_FILE_NAME = "journal.jsonl"
DELIVERY_EVENTS = ("file_received", "transfer_completed")


def get_recording_directory(output_directory: Path, machine_index: int, start_index: int) -> Path:
    return output_directory / f"machine{machine_index}-start{start_index}"


def find_recordings(output_directory: Path, machine_index: int) -> list[Path]:
    """Return the directory of each start of the machine's recorder, oldest first."""
    paths = (
        get_recording_directory(output_directory, machine_index, start_index)
        for start_index in itertools.count()
    )
    return list(itertools.takewhile(Path.exists, paths))


def _read_json_lines(path: Path) -> Iterator[Record]:
    with path.open("rb") as file:
        # A power loss can leave the last line incomplete.
        yield from (json.loads(line) for line in file if line[:1] == b"{" and line[-1:] == b"\n")


def read_journal(recording_directory: Path) -> Iterator[Record]:
    return _read_json_lines(recording_directory / JOURNAL_FILE_NAME)


def recover_deliveries(recording_directories: Sequence[Path]) -> list[Record]:
    """Return the delivery events that a killed recorder's programs wrote and no journal has.

    A program confirms such an event once it is written, and never repeats it.
    """
    stdout_paths: list[str] = []
    recorded_keys = set()
    for directory in recording_directories:
        paths_by_id = {}
        for record in read_journal(directory):
            if record["type"] == "command":
                paths_by_id[record["id"]] = record["stdout_path"]
            elif record["type"] in ("event", "recovered_event"):
                path = record.get("stdout_path") or paths_by_id[record["id"]]
                recorded_keys.add((path, record["event"].get("event"), record["event"].get("id")))
        stdout_paths += paths_by_id.values()
    return [
        {"stdout_path": path, "event": event}
        for path in stdout_paths
        if (file := recording_directories[0].parent / path).exists()
        for event in _read_json_lines(file)
        if event.get("event") in DELIVERY_EVENTS
        and (path, event["event"], event["id"]) not in recorded_keys
    ]


class Journal:
    def __init__(self, recording_directory: Path) -> None:
        recording_directory.mkdir(parents=True)
        self._file = (recording_directory / JOURNAL_FILE_NAME).open("ab", buffering=0)
        self._output_directory = recording_directory.parent.resolve()
        self._lock = threading.Lock()
        self._ids = itertools.count()

    def close(self) -> None:
        self._file.close()

    def get_relative_path(self, path: Path) -> str:
        """Return `path` relative to the directory of all recordings."""
        return str(path.resolve().relative_to(self._output_directory))

    def write_record(self, record_type: str, **fields: object) -> None:
        """`fields` may override `time`."""
        record = {"type": record_type, "time": time.monotonic(), **fields}
        line = json.dumps(record, separators=(",", ":")).encode() + b"\n"
        with self._lock:
            self._file.write(line)

    def write_start_record(self, record_type: str, **fields: object) -> int:
        """Write a record with a new `id`, to which later records refer, and return that id."""
        record_id = next(self._ids)
        self.write_record(record_type, id=record_id, **fields)
        return record_id

    @contextlib.contextmanager
    def record_faults(
        self, kind: FaultKind, targets: Sequence[str], description: str
    ) -> Iterator[None]:
        fault_ids = [
            self.write_start_record("fault", kind=kind, target=target, description=description)
            for target in targets
        ]
        yield
        for fault_id in fault_ids:
            self.write_record("fault_end", id=fault_id)
