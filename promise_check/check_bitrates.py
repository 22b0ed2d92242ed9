"""Elastic calls: the target stays in its range, fits a slow link, and returns to its maximum."""

import bisect
import math
from collections.abc import Iterator
from operator import attrgetter

from lab.stream_report import FRAME_INTERVAL_MS, FrameOutcome
from promise_check.check_gaps import DEADLINE_SLACK_MS
from promise_check.connectivity import get_link_names
from promise_check.history import FaultKind, History, Interval, StreamRecord
from promise_check.plan import MAX_BITS_PER_S, MIN_BITS_PER_S
from promise_check.verdict import Verdict

RECOVERY_LIMIT_S = 5
QUEUE_THRESHOLD_MS = 5
"""A stall of this length looks like a queue, and so lowers the target."""
THROTTLE_SETTLE_S = 2
"""For the target to fall and the queue to drain."""
MIN_THROTTLED_FRAME_COUNT = 50
MIN_THROTTLED_ON_TIME_RATIO = 0.9


def list_throttled_intervals(history: History, phones: list[str]) -> list[Interval]:
    links = get_link_names(history, phones)
    faults = history.find_faults(links, -math.inf, math.inf, FaultKind.THROTTLE)
    return [(fault.start_time, fault.end_time) for fault in faults]


def check_bitrates(
    history: History,
    stream: StreamRecord,
    frames: list[FrameOutcome],
    verdict: Verdict,
) -> None:
    """`frames` are those of one session."""
    if frames:
        checker = _BitrateChecker(history, stream, frames, verdict)
        targets = checker.list_targets()
        checker.check_range(targets)
        checker.check_recovery(targets)
        checker.check_throttles()


class _BitrateChecker:
    def __init__(
        self, history: History, stream: StreamRecord, frames: list[FrameOutcome], verdict: Verdict
    ) -> None:
        self._history = history
        self._stream = stream
        self._frames = frames
        self._verdict = verdict
        self._name = f"{stream.sender} -> {stream.receiver}"
        phones = [stream.sender, stream.receiver]
        self._devices = phones + history.server_names
        self._fault_targets = get_link_names(history, phones) + self._devices

    def list_targets(self) -> list[tuple[float, int]]:
        """Return the time and the bitrate of each change of the sender's target."""
        return sorted(
            (event["lab_time"], event["bits_per_s"])
            for run in self._history.daemon_runs
            if run.phone == self._stream.sender
            for event in run.get_events("target_bitrate")
            if self._frames[0].send_time <= event["lab_time"] <= self._frames[-1].send_time
        )

    def check_range(self, targets: list[tuple[float, int]]) -> None:
        for time, bitrate in targets:
            is_kept = MIN_BITS_PER_S <= bitrate <= MAX_BITS_PER_S
            self._verdict.expect(is_kept, "p2.bitrate_in_range", time, f"{self._name}: {bitrate=}")

    def check_recovery(self, targets: list[tuple[float, int]]) -> None:
        """Each decrease, fault and silence restarts the limit."""
        for reduction in _list_reductions(targets):
            self._verdict.counts["p2.bitrate_recovers"] += 1
            start_time, previous_time = reduction[0], -math.inf
            for time in (frame.send_time for frame in self._select_frames(reduction)):
                is_after_silence = (time - previous_time) * 1000 > 3 * FRAME_INTERVAL_MS
                if is_after_silence or self._history.find_faults(
                    self._fault_targets, previous_time, time
                ):
                    start_time = time
                previous_time = time
                self._verdict.update_maximum("p2.bitrate_recovery_s", time - start_time)
                if time - start_time > RECOVERY_LIMIT_S:
                    message = f"the target is below its maximum after {RECOVERY_LIMIT_S} s of talk"
                    interval = start_time, time
                    self._report("p2.bitrate_recovers", interval, message, QUEUE_THRESHOLD_MS)
                    break

    def check_throttles(self) -> None:
        """Judges each throttle of the sender until another fault."""
        intervals = sorted(list_throttled_intervals(self._history, [self._stream.sender]))
        previous_end_time = -math.inf
        for start_time, end_time in intervals:
            if start_time < previous_end_time:
                continue
            previous_end_time = end_time
            faults = self._history.find_faults(self._fault_targets, start_time, end_time)
            fault_times = [
                fault.start_time for fault in faults if fault.kind is not FaultKind.THROTTLE
            ]
            interval = start_time + THROTTLE_SETTLE_S, min([end_time, *fault_times])
            frames = self._select_frames(interval)
            if len(frames) < MIN_THROTTLED_FRAME_COUNT:
                continue
            self._verdict.counts["p2.bitrate_fits_link"] += 1
            on_time_ratio = sum(frame.is_on_time for frame in frames) / len(frames)
            self._verdict.update_maximum("p2.throttled_loss_percent", 100 * (1 - on_time_ratio))
            if on_time_ratio < MIN_THROTTLED_ON_TIME_RATIO:
                message = f"{on_time_ratio:.0%} of {len(frames)} frames were on time"
                self._report("p2.bitrate_fits_link", interval, message, DEADLINE_SLACK_MS)

    def _select_frames(self, interval: Interval) -> list[FrameOutcome]:
        first, last = (
            bisect.bisect(self._frames, time, key=attrgetter("send_time")) for time in interval
        )
        return self._frames[first:last]

    def _report(self, check: str, interval: Interval, message: str, excess_ms: float) -> None:
        self._verdict.add_missed_bound(
            check,
            interval[0],
            f"{self._name}: {message}",
            excess_ms=excess_ms,
            stall_ms=self._history.get_longest_stall_ms(self._devices, *interval),
        )


def _list_reductions(targets: list[tuple[float, int]]) -> Iterator[Interval]:
    """Yield the time from each decrease to the next decrease or the maximum."""
    start_time, previous_bitrate = None, MAX_BITS_PER_S
    for time, bitrate in targets:
        is_decrease = bitrate < previous_bitrate
        if is_decrease or bitrate >= MAX_BITS_PER_S:
            if start_time is not None:
                yield start_time, time
            start_time = time if is_decrease else None
        previous_bitrate = bitrate
    if start_time is not None:
        yield start_time, math.inf
