"""P2 and P5: frames, gaps, handshakes and the hold."""

import bisect
import itertools
import math

from lab.stream_report import (
    DEADLINE_MS,
    FRAME_INTERVAL_MS,
    STALE_DELAY_MS,
    FrameOutcome,
    StreamReport,
    check_stream,
)
from promise_check.history import (
    KILL_KINDS,
    CallRecord,
    CommandRun,
    FaultKind,
    History,
    StreamRecord,
)
from promise_check.stall_monitor import EMULATOR
from promise_check.verdict import Verdict

Interval = tuple[float, float]

GAP_LIMIT_MS = 300
HOLD_S = 30.0
SETTLE_S = 6.0
"""A link, a server or a call counts as working this long after it returns: one 5 s proof interval
for its relay bindings, and their announcement."""
UNSETTLED_S = 1.0
"""Gaps on links that have worked only this long are measured too, but are no violation."""
RESUME_LIMIT_MS = 6000
"""P5 states no time to resume. This is the slack between the 30 s hold and its 36 s expiry."""
MIN_RETURN_S = 1.0
"""A path that returns for less than this, two check intervals, does not end an outage."""


def check_calls(history: History, verdict: Verdict) -> None:
    for call in history.calls:
        sessions = [session for run in call.runs if (session := _get_session(history, call, run))]
        verdict.expect(
            bool(sessions) and sessions[-1][1] >= history.end_time - SETTLE_S * 10,
            "p5.connects",
            history.end_time,
            f"no call from {call.caller} to {call.callee} in the last minute",
        )
        outages = _find_outages(history, call)
        for run in call.runs:
            _check_hold(history, call, run, outages, verdict)
        for session in sessions:
            _check_handshakes(history, call, session, outages, verdict)
        for stream in call.streams:
            report = check_stream(stream.sent, stream.received)
            _check_deliveries(history, stream, report, verdict)
            send_times = [frame.send_time for frame in report.frames]
            for start_time, end_time in sessions:
                first, last = (bisect.bisect(send_times, each) for each in (start_time, end_time))
                frames = report.frames[first:last]
                _check_gaps(history, stream, frames, start_time, verdict)
                _measure_unsettled_gaps(history, stream, frames, verdict)
                _check_resumption(stream, frames, outages, verdict)


def _get_session(history: History, call: CallRecord, run: CommandRun) -> Interval | None:
    """Return the time from `call_connected` to the close, or to the first kill of either end."""
    if not (connected := run.get_events("call_connected")):
        return None
    start_time = connected[0]["lab_time"]
    kills = history.find_faults([call.caller, call.callee], start_time, run.end_time, *KILL_KINDS)
    end_times = [history.end_time, run.end_time, *(kill.start_time for kill in kills)]
    return start_time, min(end_times) - DEADLINE_MS / 1000


def _find_outages(history: History, call: CallRecord) -> list[Interval]:
    """Return the intervals in which the faults may have left the call with no path."""

    def is_cut_off(time: float) -> bool:
        def is_faulty(target: str) -> bool:
            return bool(history.find_faults([target], time, time))

        return sum(map(is_faulty, history.server_names)) > 1 or any(
            is_faulty(phone) or all(map(is_faulty, history.link_names[phone]))
            for phone in (call.caller, call.callee)
        )

    times = sorted({time for f in history.faults for time in (f.start_time, f.end_time)})
    outages: list[Interval] = []
    for start_time, end_time in itertools.pairwise(times):
        if is_cut_off((start_time + end_time) / 2):
            continues_outage = outages and start_time - outages[-1][1] < MIN_RETURN_S
            outages.append((outages.pop()[0] if continues_outage else start_time, end_time))
    return outages


def _check_hold(
    history: History, call: CallRecord, run: CommandRun, outages: list[Interval], verdict: Verdict
) -> None:
    if not (session := _get_session(history, call, run)):
        return
    start_time, end_time = session
    for outage_start, outage_end in outages:
        if start_time < outage_start and outage_end + SETTLE_S < end_time:
            verdict.counts["p5.outages_survived"] += 1
            verdict.counts["p5.outages_survived_over_29_s"] += outage_end - outage_start > 29
            verdict.update_maximum("p5.outage_survived_s", outage_end - outage_start)
    phones = [call.caller, call.callee]
    is_excused = history.find_faults(phones, run.start_time, run.end_time, *KILL_KINDS) or any(
        min(end, run.end_time) - start > HOLD_S and end > end_time - HOLD_S
        for start, end in outages
    )
    verdict.expect(
        run.exit_status is None or bool(is_excused),
        "p5.hold",
        end_time,
        f"the call from {call.caller} to {call.callee} ended with {run.events[-1]}",
    )


def _check_handshakes(
    history: History, call: CallRecord, session: Interval, outages: list[Interval], verdict: Verdict
) -> None:
    # Simultaneous opens merge just after a call connects, and an expired call reconnects.
    start_time = session[0] + SETTLE_S
    end_time = min(
        [session[1], *(s + HOLD_S for s, e in outages if e > max(s + HOLD_S, session[0]))]
    )
    for phone, peer in itertools.permutations((call.caller, call.callee)):
        samples = [
            sample
            for sample in history.handshake_samples
            if (sample.phone, sample.peer) == (phone, peer)
            and start_time < sample.start_time
            and sample.end_time < end_time
        ]
        for old, new in itertools.pairwise(samples):
            is_kept = old.handshake_count == new.handshake_count
            verdict.expect(is_kept, "p2.no_handshake", new.start_time, f"{old} became {new}")


def _check_deliveries(
    history: History, stream: StreamRecord, report: StreamReport, verdict: Verdict
) -> None:
    name = f"{stream.sender} -> {stream.receiver}"
    verdict.counts["p2.frames_sent"] += len(stream.sent)
    verdict.counts["p2.frames_delivered"] += len(stream.received)
    for check, count in (
        ("p1.right_device", report.misdelivered_count),
        ("p2.no_duplicate", report.duplicate_count),
        ("p2.in_order", report.reordered_count),
    ):
        verdict.expect(count == 0, check, history.end_time, f"{count} frames of {name}")
    for frame in report.frames:
        if frame.delay_ms is None or frame.is_on_time:
            continue
        message = f"{name}: a frame was delivered after {frame.delay_ms:.1f} ms"
        deadline = frame.send_time + DEADLINE_MS / 1000
        delivery_time = frame.send_time + frame.delay_ms / 1000
        pauses = history.find_faults([stream.receiver], frame.send_time, deadline, FaultKind.PAUSE)
        # SIGSTOP can come between the receiver's deadline check and its write to the bridge.
        if any(pause.start_time > frame.send_time - DEADLINE_MS / 1000 for pause in pauses):
            stall_ms = frame.delay_ms
        else:
            stall_ms = history.get_stall_ms([stream.receiver], deadline, delivery_time)
        if frame.delay_ms > STALE_DELAY_MS + stall_ms:
            verdict.expect(False, "p2.never_stale", frame.send_time, message)
        else:
            excess_ms = frame.delay_ms - DEADLINE_MS
            verdict.add_missed_bound(
                "p2.deadline", frame.send_time, message, excess_ms=excess_ms, stall_ms=stall_ms
            )


def _has_working_path(
    history: History,
    phones: list[str],
    start_time: float,
    end_time: float,
    settle_s: float = SETTLE_S,
) -> bool:
    """Whether both phones ran and had a settled link, and at most one server had a fault."""

    def is_faulty(target: str) -> bool:
        return bool(history.find_faults([target], start_time - settle_s, end_time))

    return sum(map(is_faulty, history.server_names)) <= 1 and not any(
        is_faulty(phone) or all(map(is_faulty, history.link_names[phone])) for phone in phones
    )


def _check_gaps(
    history: History,
    stream: StreamRecord,
    frames: list[FrameOutcome],
    connect_time: float,
    verdict: Verdict,
) -> None:
    if not frames:
        return
    phones = [stream.sender, stream.receiver]
    links = [link for phone in phones for link in history.link_names[phone]]
    targets = links + history.server_names
    limit_s, flight_s = GAP_LIMIT_MS / 1000, DEADLINE_MS / 1000
    for fault in history.find_faults(targets, frames[0].send_time, frames[-1].send_time):
        verdict.counts["p2.faults_with_working_path"] += fault.start_time > (
            connect_time + SETTLE_S
        ) and _has_working_path(history, phones, fault.start_time, fault.start_time + limit_s)
    for gap in _find_gaps(frames):
        # A later fault excuses only the part of a gap that follows it.
        start_time = gap[0].send_time
        gap = [
            f for f in gap if _has_working_path(history, phones, start_time, f.send_time + flight_s)
        ]
        if start_time < connect_time + SETTLE_S or not gap:
            continue
        gap_ms = len(gap) * FRAME_INTERVAL_MS
        verdict.counts["p2.gap"] += 1
        verdict.update_maximum("p2.gap_ms", gap_ms)
        if gap_ms > GAP_LIMIT_MS:
            end_time = gap[-1].send_time
            faults = history.find_faults(targets, start_time - SETTLE_S, end_time)
            causes = [
                f"{f.target} {f.description or f.kind} from {f.start_time - start_time:+.2f} "
                f"to {f.end_time - start_time:+.2f} s"
                for f in faults
            ]
            verdict.add_missed_bound(
                "p2.gap",
                start_time,
                f"{stream.sender} -> {stream.receiver}: gap of {gap_ms} ms; {causes}",
                excess_ms=gap_ms - GAP_LIMIT_MS,
                stall_ms=max(
                    history.get_stall_ms([target], start_time, end_time)
                    for target in [EMULATOR, *phones, *history.server_names]
                ),
            )


def _measure_unsettled_gaps(
    history: History, stream: StreamRecord, frames: list[FrameOutcome], verdict: Verdict
) -> None:
    phones = [stream.sender, stream.receiver]
    for gap in _find_gaps(frames):
        times = gap[0].send_time, gap[-1].send_time
        is_settled = _has_working_path(history, phones, *times)
        if not is_settled and _has_working_path(history, phones, *times, UNSETTLED_S):
            gap_ms = len(gap) * FRAME_INTERVAL_MS
            verdict.counts["p2.unsettled_gaps"] += 1
            verdict.counts["p2.unsettled_gaps_over_limit"] += gap_ms > GAP_LIMIT_MS
            verdict.update_maximum("p2.unsettled_gap_ms", gap_ms)


def _find_gaps(frames: list[FrameOutcome]) -> list[list[FrameOutcome]]:
    return StreamReport(frames, 0, 0, 0, 0, 0).gaps


def _check_resumption(
    stream: StreamRecord, frames: list[FrameOutcome], outages: list[Interval], verdict: Verdict
) -> None:
    """Check the frames that are lost between each outage and the next."""
    for (start_time, end_time), (next_time, _) in itertools.pairwise([*outages, (math.inf,) * 2]):
        if not frames or not frames[0].send_time < start_time or end_time - start_time > HOLD_S:
            continue
        following = [frame for frame in frames if end_time < frame.send_time < next_time]
        if following:
            lost_count = len(list(itertools.takewhile(lambda f: not f.is_on_time, following)))
            resume_ms = lost_count * FRAME_INTERVAL_MS
            verdict.update_maximum("p5.resume_ms", resume_ms)
            verdict.expect(
                resume_ms <= RESUME_LIMIT_MS,
                "p5.resume",
                end_time,
                f"{stream.sender} -> {stream.receiver}: {resume_ms} ms of frames were lost after "
                f"an outage of {end_time - start_time:.1f} s",
            )
