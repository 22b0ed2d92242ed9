"""P2 and P5: frames, handshakes and the hold."""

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
from promise_check.check_bitrates import check_bitrates
from promise_check.check_gaps import RESUME_LIMIT_S, check_gaps
from promise_check.connectivity import find_outages
from promise_check.history import (
    KILL_KINDS,
    CallRecord,
    CommandRun,
    FaultKind,
    History,
    Interval,
    StreamRecord,
)
from promise_check.verdict import Verdict

HOLD_S = 30.0
MERGE_S = 6.0
"""Simultaneous opens have merged this long after a call connects."""
CONNECT_LIMIT_S = 60.0
"""The hold's expiry after the last fault, and a new call."""
KILL_LATENCY_S = 0.1
"""From the record of a kill until the process has ended."""
MIN_RETURN_S = 1.0
"""For the hold, a path that returns for less than this, two check intervals, ends no outage."""


def check_calls(history: History, verdict: Verdict) -> None:
    for call in history.calls:
        sessions = [session for run in call.runs if (session := _get_session(history, call, run))]
        verdict.expect(
            bool(sessions) and sessions[-1][1] >= history.end_time - CONNECT_LIMIT_S,
            "p5.connects",
            history.end_time,
            f"no call from {call.caller} to {call.callee} in the last minute",
        )
        outages = find_outages(history, [call.caller, call.callee], MIN_RETURN_S)
        exact_outages = find_outages(history, [call.caller, call.callee])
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
                phones, setup = [stream.sender, stream.receiver], (-math.inf, start_time)
                check_gaps(history, phones, frames, [setup, *exact_outages], verdict)
                if call.is_elastic:
                    check_bitrates(history, stream, frames, verdict)
                _check_resumption(stream, frames, outages, verdict)


def _get_session(history: History, call: CallRecord, run: CommandRun) -> Interval | None:
    """Return the time from `call_connected` to the close, or to the first kill of either end."""
    if not (connected := run.get_events("call_connected")):
        return None
    start_time = connected[0]["lab_time"]
    kills = history.find_faults([call.caller, call.callee], start_time, run.end_time, *KILL_KINDS)
    # A call can connect before the recorder has noted the end of the preceding restart.
    kills = [kill for kill in kills if kill.start_time > run.start_time - KILL_LATENCY_S]
    end_times = [history.end_time, run.end_time, *(kill.start_time for kill in kills)]
    return start_time, min(end_times) - DEADLINE_MS / 1000


def _check_hold(
    history: History, call: CallRecord, run: CommandRun, outages: list[Interval], verdict: Verdict
) -> None:
    if not (session := _get_session(history, call, run)):
        return
    start_time, end_time = session
    for outage_start, outage_end in outages:
        if start_time < outage_start and outage_end + RESUME_LIMIT_S < end_time:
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
    start_time = session[0] + MERGE_S
    # An expired call reconnects.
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
        if frame.delay_ms is None or frame.delay_ms <= DEADLINE_MS + history.clock_error_ms:
            continue
        message = f"{name}: a frame was delivered after {frame.delay_ms:.1f} ms"
        deadline = frame.send_time + DEADLINE_MS / 1000
        delivery_time = frame.send_time + frame.delay_ms / 1000
        pauses = history.find_faults([stream.receiver], frame.send_time, deadline, FaultKind.PAUSE)
        # SIGSTOP can come between the receiver's deadline check and its write to the bridge.
        if any(pause.start_time > frame.send_time - DEADLINE_MS / 1000 for pause in pauses):
            stall_ms = frame.delay_ms
        else:
            stall_ms = history.get_stalls_ms(deadline, delivery_time)[stream.receiver]
        # An application takes the time before `send_frame`, and SIGSTOP can come in between.
        send_interval = (
            frame.send_time,
            frame.send_time + history.send_durations_s.get(frame.data, 0),
        )
        for pause in history.find_faults([stream.sender], *send_interval, FaultKind.PAUSE):
            stall_ms += 1000 * pause.measure_overlap_s(*send_interval)
        if frame.delay_ms > STALE_DELAY_MS + stall_ms:
            verdict.expect(False, "p2.never_stale", frame.send_time, message)
        else:
            excess_ms = frame.delay_ms - DEADLINE_MS
            verdict.add_missed_bound(
                "p2.deadline", frame.send_time, message, excess_ms=excess_ms, stall_ms=stall_ms
            )


def _check_resumption(
    stream: StreamRecord, frames: list[FrameOutcome], outages: list[Interval], verdict: Verdict
) -> None:
    """Check the frames that are lost between each outage and the next."""
    for (start_time, end_time), (next_time, _) in itertools.pairwise([*outages, (math.inf,) * 2]):
        if not frames or not frames[0].send_time < start_time or end_time - start_time > HOLD_S:
            continue
        first, last = (
            bisect.bisect(frames, time, key=lambda frame: frame.send_time)
            for time in (end_time, next_time)
        )
        if following := frames[first:last]:
            lost_count = len(list(itertools.takewhile(lambda f: not f.is_on_time, following)))
            resume_ms = lost_count * FRAME_INTERVAL_MS
            verdict.update_maximum("p5.resume_ms", resume_ms)
            verdict.expect(
                resume_ms <= RESUME_LIMIT_S * 1000,
                "p5.resume",
                end_time,
                f"{stream.sender} -> {stream.receiver}: {resume_ms} ms of frames were lost after "
                f"an outage of {end_time - start_time:.1f} s",
            )
