"""P2: if one working path remains, audio resumes within 300 ms, and no frame is lost needlessly."""

import itertools
import math
from collections.abc import Iterator
from dataclasses import dataclass

from lab.stream_report import DEADLINE_MS, FRAME_INTERVAL_MS, RECOVERY_FRAME_COUNT, FrameOutcome
from promise_check.connectivity import HOME_SERVER_COUNT, get_link_names, has_working_path
from promise_check.history import FaultKind, History, Interval
from promise_check.verdict import Verdict

GAP_LIMIT_MS = 300
FLIGHT_S = DEADLINE_MS / 1000
RESUME_LIMIT_S = 6.0
"""P5 states no time to resume. This is the slack between the 30 s hold and its 36 s expiry."""
RECENT_FAULT_S = 6.0
"""Only for the report: messages list the faults of this long before a gap."""
MAX_BURST_FRAME_COUNT = 3
"""The most frames that one loss burst of the lab's links, 40 ms, takes."""
DEADLINE_SLACK_MS = 30
"""What the slowest path, LTE to LTE through a relay, leaves of the deadline less its margin."""


@dataclass
class _Span:
    """Lost frames with fewer than RECOVERY_FRAME_COUNT on-time frames in a row between them."""

    last_delivered_time: float
    """Of the last on-time frame before the span."""
    gaps: list[range]
    """Frame indexes."""


def check_gaps(
    history: History,
    phones: list[str],
    frames: list[FrameOutcome],
    outages: list[Interval],
    verdict: Verdict,
) -> None:
    """`frames` are those of one session, from `phones[0]`, and `outages` include its setup.

    After an outage no path remained, so P5 applies until the first delivery, or RESUME_LIMIT_S.
    """
    if not frames:
        return
    targets = get_link_names(history, phones) + history.server_names
    for fault in history.find_faults(targets, frames[0].send_time, frames[-1].send_time):
        interval = fault.start_time, fault.start_time + GAP_LIMIT_MS / 1000
        verdict.counts["p2.faults_with_working_path"] += has_working_path(
            history, phones, *interval
        )
    checker = _SpanChecker(history, phones, frames, verdict)
    for span in checker.list_spans(outages):
        checker.check_span(span)


class _SpanChecker:
    def __init__(
        self, history: History, phones: list[str], frames: list[FrameOutcome], verdict: Verdict
    ) -> None:
        self._history = history
        self._phones = phones
        self._frames = frames
        self._verdict = verdict
        self._links = get_link_names(history, phones)
        self._devices = phones + history.server_names

    def list_spans(self, outages: list[Interval]) -> list[_Span]:
        """A span has one working path throughout, so a later fault excuses only what follows it."""
        spans: list[_Span] = []
        for last_delivered_time, gap in self._list_gaps(outages):
            if len(gap) <= MAX_BURST_FRAME_COUNT and all(map(self._has_random_loss, gap)):
                self._verdict.counts["p2.frames_lost_at_random"] += len(gap)
                continue
            follows_span = spans and gap.start - spans[-1].gaps[-1].stop < RECOVERY_FRAME_COUNT
            if follows_span and (prefix := self._find_prefix_with_path(spans[-1], gap)):
                spans[-1].gaps.append(prefix)
                if prefix == gap:
                    continue
            span = _Span(last_delivered_time, [gap])
            if prefix := self._find_prefix_with_path(span, gap):
                spans.append(_Span(last_delivered_time, [prefix]))
        return spans

    def check_span(self, span: _Span) -> None:
        span_ms = (span.gaps[-1].stop - span.gaps[0].start) * FRAME_INTERVAL_MS
        gap_ms = max(map(len, span.gaps)) * FRAME_INTERVAL_MS
        self._verdict.counts["p2.gap"] += 1
        self._verdict.update_maximum("p2.gap_ms", gap_ms)
        self._verdict.update_maximum("p2.impaired_span_ms", span_ms)
        indexes = [index for gap in span.gaps for index in gap]
        if span_ms > GAP_LIMIT_MS:
            message = f"impaired span of {span_ms} ms, whose longest gap is {gap_ms} ms"
            self._report_frames("p2.gap", indexes, message, span_ms - GAP_LIMIT_MS)
            return
        needless_indexes = [index for index in indexes if not self._has_network_cause(span, index)]
        self._verdict.counts["p2.frames_lost_at_a_fault"] += len(indexes) - len(needless_indexes)
        if needless_indexes:
            message = f"{len(needless_indexes)} frames lost while the network lost nothing"
            self._report_frames("p2.needless_loss", needless_indexes, message, DEADLINE_SLACK_MS)

    def _list_gaps(self, outages: list[Interval]) -> Iterator[tuple[float, range]]:
        """Yield each run of lost frames that follows no outage, after the preceding send time."""
        frames = self._frames
        for is_lost, run in itertools.groupby(range(len(frames)), key=self._is_lost_with_capacity):
            if not is_lost:
                continue
            indexes = list(run)
            start_time = frames[indexes[0]].send_time
            previous_time = frames[indexes[0] - 1].send_time if indexes[0] else -math.inf
            earliest_time = max(previous_time, start_time - RESUME_LIMIT_S)
            if not any(start <= start_time and earliest_time <= end for start, end in outages):
                yield earliest_time, range(indexes[0], indexes[-1] + 1)

    def _is_lost_with_capacity(self, index: int) -> bool:
        """`p2.bitrate_fits_link` covers the frames whose sender has only throttled uplinks."""
        frame = self._frames[index]
        if frame.is_on_time:
            return False
        link_faults = [
            self._history.find_faults([link], frame.send_time, frame.send_time)
            for link in self._history.link_names[self._phones[0]]
        ]
        kinds = {fault.kind for faults in link_faults for fault in faults}
        return not (all(link_faults) and FaultKind.THROTTLE in kinds)

    def _find_prefix_with_path(self, span: _Span, gap: range) -> range:
        """Return the first frames of `gap`, for which one path has worked since `span` began."""
        history, start_time = self._history, self._frames[span.gaps[0].start].send_time
        faults = history.find_faults(self._links, span.last_delivered_time, start_time + FLIGHT_S)
        has_network_dropped = any(fault.start_time > span.last_delivered_time for fault in faults)
        # P2 is about a network that drops. Two servers that fail by themselves are beyond it.
        max_relay_count = HOME_SERVER_COUNT - 1 if has_network_dropped else 1

        def has_path(index: int) -> bool:
            end_time = self._frames[index].send_time + FLIGHT_S
            return has_working_path(history, self._phones, start_time, end_time, max_relay_count)

        return gap[: len(list(itertools.takewhile(has_path, gap)))]

    def _has_random_loss(self, index: int) -> bool:
        send_time = self._frames[index].send_time - self._history.clock_error_ms / 1000
        sender, receiver = self._phones
        return self._history.has_random_loss(sender, receiver, (send_time, send_time + FLIGHT_S))

    def _has_network_cause(self, span: _Span, index: int) -> bool:
        """A fault explains the losses until the sender has had GAP_LIMIT_MS to react."""
        start_time = span.last_delivered_time - GAP_LIMIT_MS / 1000
        end_time = self._frames[index].send_time + FLIGHT_S
        faults = self._history.find_faults(self._links + self._devices, start_time, end_time)
        sender_links = self._history.link_names[self._phones[0]]
        return self._has_random_loss(index) or any(
            fault.start_time >= start_time or fault.end_time <= end_time
            for fault in faults
            if fault.kind is not FaultKind.THROTTLE or fault.target in sender_links
        )

    def _report_frames(
        self, check: str, indexes: list[int], message: str, excess_ms: float
    ) -> None:
        history = self._history
        start_time, end_time = (self._frames[indexes[end]].send_time for end in (0, -1))
        targets = self._links + self._devices
        causes = [
            f"{fault.target} {fault.description} from {fault.start_time - start_time:+.2f} "
            f"to {fault.end_time - start_time:+.2f} s"
            for fault in history.find_faults(targets, start_time - RECENT_FAULT_S, end_time)
        ]
        self._verdict.add_missed_bound(
            check,
            start_time,
            f"{self._phones[0]} -> {self._phones[1]}: {message}; {causes}",
            excess_ms=excess_ms,
            stall_ms=history.get_path_stall_ms(self._devices, start_time, end_time + FLIGHT_S),
        )
