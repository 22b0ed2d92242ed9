"""P3 for streams: correct bytes, resumption, and one delivery to the end."""

import itertools
import math
from collections import defaultdict
from operator import itemgetter

from lab.process import Event
from promise_check.check_calls import CONNECT_LIMIT_S
from promise_check.connectivity import find_outages
from promise_check.history import DISK_LOSS_KINDS, FaultKind, History
from promise_check.plan import STREAM_PHONES
from promise_check.verdict import Verdict

OFFSET_EVENT_NAMES = ("stream_stored", "stream_acknowledged")


def check_streams(history: History, verdict: Verdict) -> None:
    streams: defaultdict[str, list[Event]] = defaultdict(list)
    for event in (event for run in history.daemon_runs for event in run.events):
        if "stream" in event:
            streams[event["stream"]].append(event)
    for name, events in streams.items():
        events.sort(key=itemgetter("lab_time"))
        for read in _select_events(events, "stream_read"):
            verdict.expect(read["is_correct"], "p3.stream_content", read["lab_time"], f"{read}")
        # A device forgets its streams with its state directory.
        if not _has_fault(history, events, *DISK_LOSS_KINDS):
            _check_offsets(events, verdict)
            _check_delivery(history, name, events, verdict)


def _select_events(events: list[Event], *names: str) -> list[Event]:
    return [event for event in events if event["event"] in names]


def _has_fault(history: History, events: list[Event], *kinds: FaultKind) -> bool:
    """Covers the stream's lifetime, which has no end until both applications have seen it."""
    is_ended = {"stream_completed", "stream_ended"} <= {event["event"] for event in events}
    end_time = events[-1]["lab_time"] if is_ended else math.inf
    return bool(history.find_faults(list(STREAM_PHONES), events[0]["lab_time"], end_time, *kinds))


def _check_offsets(events: list[Event], verdict: Verdict) -> None:
    for event_name in OFFSET_EVENT_NAMES:
        for previous, event in itertools.pairwise(_select_events(events, event_name)):
            is_kept = event["offset"] >= previous["offset"]
            message = f"{event} after offset={previous['offset']}"
            verdict.expect(is_kept, "p3.stream_resume", event["lab_time"], message)
    for event in _select_events(events, "stream_data_lost", "stream_failed"):
        verdict.expect(False, "p3.stream_resume", event["lab_time"], f"{event}")


def _check_delivery(history: History, name: str, events: list[Event], verdict: Verdict) -> None:
    time = events[-1]["lab_time"]
    transfer_ids = {event["transfer"] for event in _select_events(events, "stream_ended")}
    verdict.expect(len(transfer_ids) <= 1, "p3.stream_once", time, f"{name}: {transfer_ids=}")
    is_delivered = bool(transfer_ids and _select_events(events, "stream_completed"))
    if is_delivered:
        verdict.counts["p3.stream_completes"] += 1
    # A recorder that loses its power may not have written the last events.
    elif not _has_fault(history, events, FaultKind.POWER_LOSS):
        outage_end_times = [end for _, end in find_outages(history, list(STREAM_PHONES))]
        is_recent = history.end_time - max([time, *outage_end_times]) < CONNECT_LIMIT_S
        verdict.expect(is_recent, "p3.stream_completes", time, f"{name}: stopped at {events[-1]}")
