"""P4: lookups against the acknowledged updates."""

import bisect
import itertools
from collections import defaultdict

from promise_check.history import CommandRun, History
from promise_check.verdict import Verdict

VISIBILITY_LIMIT_MS = 1000
SETTLE_S = 6.0
"""A server may still be recovering, and a link may lack its bindings, this long after a fault."""
NOT_FOUND_MESSAGE = "has never registered"

Observation = tuple[float, int]
"""A time, and a version that the pool had confirmed by then."""


def check_registry(history: History, verdict: Verdict) -> None:
    acknowledgements: dict[str, list[Observation]] = defaultdict(list)
    for run in history.daemon_runs:
        events = run.get_events("registered")
        acknowledgements[run.phone] += [(event["lab_time"], event["version"]) for event in events]
    for phone, observations in acknowledgements.items():
        for (_, old), (time, new) in itertools.pairwise(observations):
            verdict.expect(new > old, "p4.versions_increase", time, f"{phone}: {new} after {old}")
    reads: dict[str, list[Observation]] = defaultdict(list)
    contents: dict[tuple[str, int], object] = {}
    for lookup in history.lookups:
        if lookup.events and not lookup.events[-1]["stale"]:
            answer = lookup.events[-1]
            reads[lookup.peer].append((answer["lab_time"], answer["version"]))
    for observations in (*acknowledgements.values(), *reads.values()):
        _keep_highest_versions(observations)
    for lookup in history.lookups:
        _check_availability(history, lookup, verdict)
        if not lookup.events:
            is_kept = NOT_FOUND_MESSAGE not in lookup.error_output
            verdict.expect(is_kept, "p4.refusal_is_not_not_found", lookup.start_time, str(lookup))
            continue
        answer = lookup.events[-1]
        _check_version(lookup, acknowledgements[lookup.peer], reads[lookup.peer], verdict)
        content = contents.setdefault((lookup.peer, answer["version"]), answer["candidates"])
        message = f"{answer}, but earlier {content}"
        verdict.expect(
            content == answer["candidates"], "p4.one_content", lookup.start_time, message
        )
        addresses = {
            candidate["address"].rpartition(":")[0].strip("[]")
            for candidate in answer["candidates"]
            if candidate["kind"] == "host"
        }
        is_own = answer["peer"] == lookup.peer and addresses <= history.host_addresses[lookup.peer]
        verdict.expect(is_own, "p4.right_record", lookup.start_time, str(answer))


def _keep_highest_versions(observations: list[Observation]) -> None:
    """Sort by time, and replace each version by the highest up to then."""
    highest_version = 0
    for index, (time, version) in enumerate(sorted(observations)):
        highest_version = max(highest_version, version)
        observations[index] = time, highest_version


def _get_version_before(observations: list[Observation], time: float) -> int:
    index = bisect.bisect(observations, (time, 0))
    return observations[index - 1][1] if index else 0


def _check_version(
    lookup: CommandRun,
    acknowledgements: list[Observation],
    reads: list[Observation],
    verdict: Verdict,
) -> None:
    answer = lookup.events[-1]
    if answer["stale"]:
        bounds = [("p4.stale_age", acknowledgements, lookup.start_time - answer["age_ms"] / 1000)]
    else:
        bounds = [
            ("p4.acknowledged_is_visible", acknowledgements, lookup.start_time),
            ("p4.reads_increase", reads, lookup.start_time),
        ]
    for check, observations, time in bounds:
        expected = _get_version_before(observations, time)
        message = f"{lookup.phone} got {answer}; expected version {expected} or later"
        verdict.expect(answer["version"] >= expected, check, lookup.start_time, message)


def _check_availability(history: History, lookup: CommandRun, verdict: Verdict) -> None:
    """With a working link and at most one faulty server, a current answer comes within 1 s."""
    start_time = lookup.start_time
    end_time = lookup.events[-1]["lab_time"] if lookup.events else lookup.end_time

    def is_faulty(target: str) -> bool:
        return bool(history.find_faults([target], start_time - SETTLE_S, end_time))

    if (
        sum(map(is_faulty, history.server_names)) > 1
        or is_faulty(lookup.phone)
        or all(map(is_faulty, history.link_names[lookup.phone]))
    ):
        return
    is_current = bool(lookup.events) and not lookup.events[-1]["stale"]
    verdict.expect(is_current, "p4.available", start_time, str(lookup))
    duration_ms = (end_time - start_time) * 1000
    verdict.update_maximum("p4.lookup_ms", duration_ms)
    if is_current and duration_ms > VISIBILITY_LIMIT_MS:
        devices = [lookup.phone, *history.server_names]
        verdict.add_missed_bound(
            "p4.lookup_time",
            start_time,
            f"{lookup.phone} looked up {lookup.peer} in {duration_ms:.0f} ms",
            excess_ms=duration_ms - VISIBILITY_LIMIT_MS,
            stall_ms=history.get_path_stall_ms(devices, start_time, end_time),
        )
