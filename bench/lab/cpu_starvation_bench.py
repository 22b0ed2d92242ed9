"""Counts late deliveries while four calls share two cores with busy loops. Exits 1 on any."""

import os
import sys
import tempfile
import time
from pathlib import Path

from lab import Fleet, Lab

CORE_COUNT = 2
CALL_COUNT = 4
BUSY_LOOP_COUNT = 20
DURATION_S = 40


def main() -> int:
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-CORE_COUNT:])
    with tempfile.TemporaryDirectory() as directory, Lab(Path(directory)) as lab:
        fleet = Fleet(lab)
        fleet.start_servers()
        calls = []
        for index in range(CALL_COUNT):
            caller, callee = (
                fleet.add_phone(f"{role}{index}", lte=lab.add_lte())
                for role in ("caller", "callee")
            )
            calls.append(caller.start_call(callee))
        for _ in range(BUSY_LOOP_COUNT):
            fleet.servers[0].start_process("sh", "-c", "while :; do :; done")
        time.sleep(DURATION_S)
        end_time = time.monotonic()
        reports = [stream.get_report(0, end_time) for call in calls for stream in call.streams]
    frames = [frame for report in reports for frame in report.frames]
    late_count = sum(report.late_count for report in reports)
    on_time_ratio = sum(frame.is_on_time for frame in frames) / len(frames)
    print(f"{len(frames)} frames, {on_time_ratio:.1%} on time, {late_count} delivered late")
    return int(late_count > 0)


if __name__ == "__main__":
    sys.exit(main())
