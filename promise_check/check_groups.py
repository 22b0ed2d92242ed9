"""Group calls: each pair of members has a call, and a removed member hears nothing later."""

import math

from lab.process import Event
from lab.stream_report import check_stream
from promise_check.history import KILL_KINDS, CallRecord, CommandRun, History
from promise_check.verdict import Verdict

MAX_CHANGE_DELAY_S = 45.0
"""A member that is out of reach applies the owner's change when it returns, or its hold ends."""
DELIBERATE_REASONS = ("local_close", "peer_close", "peer_restarted")


def _list_events(history: History, phone: str, name: str, peer: str) -> list[Event]:
    runs = [run for run in history.daemon_runs if run.phone == phone]
    return [event for run in runs for event in run.get_events(name) if event["peer"] == peer]


def list_member_runs(history: History, call: CallRecord) -> list[CommandRun]:
    """Return one run for each time that the two members connected, as if of a `roamlink call`.

    A run ends without an exit status when the owner removes either member or is killed.
    """
    runs: list[CommandRun] = []
    for application_run in (run for run in history.daemon_runs if run.phone == call.caller):
        run = None
        for event in application_run.get_events("member", "call_closed"):
            if event.get("peer", call.callee) != call.callee:
                continue
            time = event["lab_time"]
            if run is None and event.get("state") == "connected":
                run = CommandRun(call.caller, call.callee, time, application_run.end_time)
                run.events.append({"event": "call_connected", "lab_time": time})
                runs.append(run)
            elif run is not None and event.get("reason"):
                run.events.append(event)
                run.end_time, run.exit_status, run = time, 1, None
    change_times = [
        event["lab_time"]
        for member in (call.caller, call.callee)
        for event in _list_events(history, call.group_owner, "member_removed", member)
    ]
    kills = history.find_faults([call.group_owner], -math.inf, math.inf, *KILL_KINDS)
    change_times += [kill.start_time for kill in kills]
    for run in runs:
        times = [time for time in change_times if run.start_time <= time < run.end_time]
        is_late_change = run.events[-1].get("reason") in DELIBERATE_REASONS and any(
            run.end_time - MAX_CHANGE_DELAY_S < time < run.start_time for time in change_times
        )
        if times or is_late_change:
            run.end_time, run.exit_status = min(times, default=run.start_time), None
    return runs


def check_groups(history: History, verdict: Verdict) -> None:
    """From a speaker's report that a member has left until the owner adds that member again."""
    error_s = history.clock_error_ms / 1000
    for call in (call for call in history.calls if call.group_owner):
        for stream in call.streams:
            if not stream.sent or stream.receiver == call.group_owner:
                continue
            removals, additions = (
                [e["lab_time"] for e in _list_events(history, call.group_owner, n, stream.receiver)]
                for n in ("member_removed", "member_added")
            )
            exclusions = _list_events(history, stream.sender, "member_excluded", stream.receiver)
            frames = check_stream(stream.sent, stream.received).frames
            for removal_time in removals:
                end_time = min((t for t in additions if t > removal_time), default=math.inf)
                start_time = min(
                    (e["lab_time"] for e in exclusions if e["lab_time"] >= removal_time),
                    default=math.inf,
                )
                for frame in frames:
                    if start_time < frame.send_time < end_time - error_s:
                        message = f"{stream.receiver} heard {stream.sender} after its removal"
                        is_kept = frame.delay_ms is None
                        verdict.expect(is_kept, "p1.removed_member", frame.send_time, message)
