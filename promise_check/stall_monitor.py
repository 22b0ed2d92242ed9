"""Measures how long the machine kept the programs and the link emulator from running."""

import contextlib
import time
from pathlib import Path

from lab import Lab
from promise_check.journal import Journal

SAMPLE_INTERVAL_S = 0.1
MIN_STALL_MS = 1.0


class StallMonitor:
    def __init__(self, lab: Lab, journal: Journal) -> None:
        self.process_ids: dict[str, int] = {}
        """The current process of each device."""
        self._lab = lab
        self._journal = journal
        self._wait_times_ms: dict[int, float] = {}
        self._sample_time = time.monotonic()

    def take_sample(self) -> None:
        """Always writes a record, so the last one shows when the machine lost its power."""
        start_time, self._sample_time = self._sample_time, time.monotonic()
        durations_ms = {"emulator": self._lab.get_statistics().max_lag_ms}
        for name, process_id in list(self.process_ids.items()):
            with contextlib.suppress(OSError):
                wait_time_ms = _read_run_queue_time_ms(process_id)
                previous_ms = self._wait_times_ms.get(process_id, wait_time_ms)
                durations_ms[name] = wait_time_ms - previous_ms
                self._wait_times_ms[process_id] = wait_time_ms
        self._journal.write_record(
            "stalls",
            interval_s=round(time.monotonic() - start_time, 4),
            durations_ms={name: ms for name, ms in durations_ms.items() if ms >= MIN_STALL_MS},
        )


def _read_run_queue_time_ms(process_id: int) -> float:
    paths = Path(f"/proc/{process_id}/task").glob("*/schedstat")
    return sum(int(path.read_text().split()[1]) for path in paths) / 1e6
