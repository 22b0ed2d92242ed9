"""Measures how long the machine kept the programs and the link emulator from running."""

import contextlib
import time
from pathlib import Path

from lab import Lab
from promise_check.history import Stall

EMULATOR = "emulator"
SAMPLE_INTERVAL_S = 0.1
MIN_STALL_MS = 1.0


class StallMonitor:
    def __init__(self, lab: Lab, stalls: list[Stall]) -> None:
        self.process_ids: dict[str, int] = {}
        """The current process of each device."""
        self._lab = lab
        self._stalls = stalls
        self._wait_times_ms: dict[int, float] = {}
        self._sample_time = time.monotonic()

    def take_sample(self) -> None:
        start_time, self._sample_time = self._sample_time, time.monotonic()
        durations_ms = {EMULATOR: self._lab.get_statistics().max_lag_ms}
        for name, process_id in list(self.process_ids.items()):
            with contextlib.suppress(OSError):
                wait_time_ms = _read_run_queue_time_ms(process_id)
                previous_ms = self._wait_times_ms.get(process_id, wait_time_ms)
                durations_ms[name] = wait_time_ms - previous_ms
                self._wait_times_ms[process_id] = wait_time_ms
        end_time = time.monotonic()
        for name, duration_ms in durations_ms.items():
            if duration_ms >= MIN_STALL_MS:
                # The kernel accounts a wait when it ends, so it may precede the previous sample.
                stall_start_time = start_time - duration_ms / 1000
                self._stalls.append(Stall(name, stall_start_time, end_time, duration_ms))


def _read_run_queue_time_ms(process_id: int) -> float:
    paths = Path(f"/proc/{process_id}/task").glob("*/schedstat")
    return sum(int(path.read_text().split()[1]) for path in paths) / 1e6
