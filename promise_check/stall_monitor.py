"""Measures how long the machine kept the programs and the link emulator from running."""

import contextlib
import time
from pathlib import Path

from lab.sandbox import Statistics
from promise_check.journal import Journal

SAMPLE_INTERVAL_S = 0.1
MIN_STALL_MS = 1.0


class StallMonitor:
    def __init__(self, journal: Journal) -> None:
        self.process_ids: dict[str, int] = {}
        """The current process of each device."""
        self._journal = journal
        self._wait_times_ms: dict[Path, float] = {}
        self._sample_time = time.monotonic()

    def take_sample(self, statistics: Statistics) -> None:
        """Always writes a record, so the last one shows when the machine lost its power."""
        start_time, self._sample_time = self._sample_time, time.monotonic()
        durations_ms = {"emulator": statistics.max_lag_ms}
        for name, process_id in list(self.process_ids.items()):
            with contextlib.suppress(OSError):
                threads = Path(f"/proc/{process_id}/task").iterdir()
                durations_ms[name] = max(map(self._measure_wait_ms, threads), default=0)
        self._journal.write_record(
            "stalls",
            interval_s=round(time.monotonic() - start_time, 4),
            durations_ms={name: ms for name, ms in durations_ms.items() if ms >= MIN_STALL_MS},
        )

    def _measure_wait_ms(self, thread_directory: Path) -> float:
        """Return how long the thread waited for a CPU since the previous sample."""
        wait_time_ms = int((thread_directory / "schedstat").read_text().split()[1]) / 1e6
        previous_ms = self._wait_times_ms.get(thread_directory, wait_time_ms)
        self._wait_times_ms[thread_directory] = wait_time_ms
        return wait_time_ms - previous_ms
