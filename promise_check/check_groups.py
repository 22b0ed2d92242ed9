"""Group calls: each pair of members has a call, and a removed member hears nothing later."""

import math

from lab.process import Event
from lab.stream_report import check_stream
from promise_check.check_gaps import GAP_LIMIT_MS, RESUME_LIMIT_S
from promise_check.connectivity import find_outages
from promise_check.history import KILL_KINDS, CallRecord, CommandRun, History, StreamRecord
from promise_check.verdict import Verdict

MAX_CHANGE_DELAY_S = 1.0
"""For the owner's change to reach a member over a working path."""
DELIBERATE_REASONS = ("local_close", "peer_close", "peer_restarted")


def _list_events(history: History, phone: str, name: str, peer: str) -> list[Event]:
    runs = [run for run in history.daemon_runs if run.phone == phone]
    return [event for run in runs for event in run.get_events(name) if event["peer"] == peer]


def _find_change_deadline(history: History, owner: str, member: str, change_time: float) -> float:
    """Return when `member` must have applied a change. An outage defers it until resumption."""
    deadline = change_time + MAX_CHANGE_DELAY_S
    if member != owner:
        for start_time, end_time in find_outages(history, [owner, member]):
            if start_time <= deadline:
                deadline = max(deadline, end_time + RESUME_LIMIT_S)
    return deadline


def list_member_runs(history: History, call: CallRecord) -> list[CommandRun]:
    """Return one run for each time that the two members connected, as if of a `roamlink call`.

    A run ends without an exit status when the owner removes either member or is killed, or when
    such a change that was in transit at its start closes it.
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
        if times := [time for time in change_times if run.start_time <= time < run.end_time]:
            run.end_time, run.exit_status = min(times), None
        elif run.events[-1].get("reason") in DELIBERATE_REASONS and any(
            time < run.end_time <= _find_change_deadline(history, call.group_owner, member, time)
            for time in change_times
            for member in (call.caller, call.callee)
        ):
            # The callee may have closed first.
            run.end_time = max(run.end_time - GAP_LIMIT_MS / 1000, run.start_time)
            run.exit_status = None
    return runs


def check_groups(history: History, verdict: Verdict) -> None:
    for call in (call for call in history.calls if call.group_owner):
        for stream in call.streams:
            if stream.sent and stream.receiver != call.group_owner:
                _check_removals(history, call.group_owner, stream, verdict)


def _check_removals(history: History, owner: str, stream: StreamRecord, verdict: Verdict) -> None:
    """From the speaker's report of a removal, or its deadline, until the owner's next addition."""
    removals, additions = (
        [event["lab_time"] for event in _list_events(history, owner, name, stream.receiver)]
        for name in ("member_removed", "member_added")
    )
    exclusions = _list_events(history, stream.sender, "member_excluded", stream.receiver)
    frames = check_stream(stream.sent, stream.received).frames
    message = f"{stream.receiver} heard {stream.sender} after its removal"
    devices = [owner, stream.sender, *history.server_names]
    for removal_time in removals:
        addition_time = min((time for time in additions if time > removal_time), default=math.inf)
        end_time = addition_time - history.clock_error_ms / 1000
        exclusion_time = min(
            (event["lab_time"] for event in exclusions if event["lab_time"] >= removal_time),
            default=math.inf,
        )
        deadline = _find_change_deadline(history, owner, stream.sender, removal_time)
        for frame in frames:
            time = frame.send_time
            if not min(exclusion_time, deadline) < time < end_time:
                continue
            if frame.delay_ms is None or time > exclusion_time:
                verdict.expect(frame.delay_ms is None, "p1.removed_member", time, message)
            else:
                verdict.add_missed_bound(
                    "p1.removed_member",
                    time,
                    f"{message}, which {stream.sender} had not applied",
                    excess_ms=(time - deadline) * 1000,
                    stall_ms=history.get_path_stall_ms(devices, removal_time, time),
                )
