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


def get_recording_directory(output_directory: Path, machine_index: int, start_index: int) -> Path:
    return output_directory / f"machine{machine_index}-start{start_index}"


def find_recordings(output_directory: Path, machine_index: int) -> list[Path]:
    """Return the directory of each start of the machine's recorder, oldest first."""
    paths = (
        get_recording_directory(output_directory, machine_index, start_index)
        for start_index in itertools.count()
    )
    return list(itertools.takewhile(Path.exists, paths))


def read_journal(recording_directory: Path) -> Iterator[Record]:
    with (recording_directory / JOURNAL_FILE_NAME).open("rb") as file:
        # A power loss can leave the last line incomplete.
        yield from (json.loads(line) for line in file if line.endswith(b"\n"))


class Journal:
    def __init__(self, recording_directory: Path) -> None:
        recording_directory.mkdir(parents=True)
        self._file = (recording_directory / JOURNAL_FILE_NAME).open("ab", buffering=0)
        self._lock = threading.Lock()
        self._ids = itertools.count()

    def close(self) -> None:
        self._file.close()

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
