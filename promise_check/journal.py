"""What one start of the recorder on one machine observed, as JSON lines. `merge` reads them.

Each record is written at once, so a killed recorder leaves everything up to that instant. Every
record has a `type`, and a `time` on the machine's monotonic clock.
"""

import contextlib
import itertools
import json
import threading
import time
from collections import Counter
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


def create_frame_record(probe: Record, event: Record) -> Record:
    """`probe` has the `id`, `call` and `phone` of the voice probe that printed `event`."""
    # The payload is zeros, so this short form still identifies every frame.
    data = f"{len(event['frame'])}:{event['frame'].rstrip('0')}"
    fields = {key: probe[key] for key in ("id", "call", "phone")}
    return {"type": event["event"], "time": event["time"], "data": data, **fields}


def recover_timed_events(output_directory: Path, records: Sequence[Record]) -> list[Record]:
    """Return the records that a killed recorder had yet to add to its journal, `records`.

    The recorder reads each program's output with an unbounded delay. Only events that have their
    own `time`, such as frames, are recovered.
    """
    recorded_counts = Counter(
        record["id"]
        for record in records
        if record["type"] in ("sent", "received")
        or (record["type"] == "event" and "time" in record["event"])
    )
    recovered: list[Record] = []
    for source in (record for record in records if record["type"] in ("command", "probe")):
        if (path := output_directory / source["stdout_path"]).exists():
            events = [event for event in _read_json_lines(path) if "time" in event]
            recovered += (
                create_frame_record(source, event)
                if source["type"] == "probe"
                else {"type": "event", "time": event["time"], "id": source["id"], "event": event}
                for event in events[recorded_counts[source["id"]] :]
            )
    return recovered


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
