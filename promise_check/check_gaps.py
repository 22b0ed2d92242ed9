"""P2: if one working path remains, audio resumes within 300 ms."""

import itertools

from lab.stream_report import DEADLINE_MS, FRAME_INTERVAL_MS, FrameOutcome
from promise_check.connectivity import (
    HOME_SERVER_COUNT,
    Interval,
    get_link_names,
    has_working_path,
)
from promise_check.history import History
from promise_check.verdict import Verdict

GAP_LIMIT_MS = 300
FLIGHT_S = DEADLINE_MS / 1000
RESUME_LIMIT_S = 6.0
"""P5 states no time to resume. This is the slack between the 30 s hold and its 36 s expiry."""
RECENT_FAULT_S = 6.0
"""Only for the report: messages list the faults of this long before a gap."""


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
    last_delivered_time = -float("inf")
    for is_on_time, run in itertools.groupby(frames, key=lambda frame: frame.is_on_time):
        run_frames = list(run)
        start_time = run_frames[0].send_time
        if is_on_time:
            last_delivered_time = run_frames[-1].send_time
            continue
        earliest_time = max(last_delivered_time, start_time - RESUME_LIMIT_S)
        if not any(start <= start_time and earliest_time <= end for start, end in outages):
            _check_gap(history, phones, run_frames, earliest_time, verdict)


def _check_gap(
    history: History,
    phones: list[str],
    gap: list[FrameOutcome],
    last_delivered_time: float,
    verdict: Verdict,
) -> None:
    start_time = gap[0].send_time
    links = get_link_names(history, phones)
    link_faults = history.find_faults(links, last_delivered_time, start_time + FLIGHT_S)
    has_network_dropped = any(fault.start_time > last_delivered_time for fault in link_faults)
    # P2 is about a network that drops. Two servers that fail by themselves are beyond it.
    max_relay_count = HOME_SERVER_COUNT - 1 if has_network_dropped else 1

    def has_path(frame: FrameOutcome) -> bool:
        end_time = frame.send_time + FLIGHT_S
        return has_working_path(history, phones, start_time, end_time, max_relay_count)

    # A later fault excuses only the part of a gap that follows it.
    if not (gap := list(itertools.takewhile(has_path, gap))):
        return
    gap_ms, end_time = len(gap) * FRAME_INTERVAL_MS, gap[-1].send_time
    verdict.counts["p2.gap"] += 1
    verdict.update_maximum("p2.gap_ms", gap_ms)
    if gap_ms <= GAP_LIMIT_MS:
        return
    devices = phones + history.server_names
    causes = [
        f"{fault.target} {fault.description} from {fault.start_time - start_time:+.2f} "
        f"to {fault.end_time - start_time:+.2f} s"
        for fault in history.find_faults(links + devices, start_time - RECENT_FAULT_S, end_time)
    ]
    verdict.add_missed_bound(
        "p2.gap",
        start_time,
        f"{phones[0]} -> {phones[1]}: gap of {gap_ms} ms; {causes}",
        excess_ms=gap_ms - GAP_LIMIT_MS,
        stall_ms=history.get_path_stall_ms(devices, start_time, end_time),
    )
