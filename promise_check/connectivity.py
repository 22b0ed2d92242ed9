"""Whether the faults left two phones a path, by the topology alone."""

import itertools

from promise_check.history import FaultKind, History, Interval

HOME_SERVER_COUNT = 3
"""With fewer faulty servers than this, every phone has a home server that can relay to it."""


def count_faulty_relays(history: History, start_time: float, end_time: float) -> int:
    """A server that is partitioned from the other servers still relays."""
    faults = history.find_faults(history.server_names, start_time, end_time)
    return len({fault.target for fault in faults if fault.kind is not FaultKind.PARTITION})


def get_link_names(history: History, phones: list[str]) -> list[str]:
    return [name for phone in phones for name in (*history.link_names[phone], f"{phone}/mesh0")]


def has_working_path(
    history: History,
    phones: list[str],
    start_time: float,
    end_time: float,
    max_faulty_relay_count: int = HOME_SERVER_COUNT - 1,
) -> bool:
    """Whether both phones ran, and one and the same path worked, throughout the interval."""

    def is_faulty(target: str) -> bool:
        faults = history.find_faults([target], start_time, end_time)
        return any(fault.kind is not FaultKind.THROTTLE for fault in faults)

    if any(map(is_faulty, phones)):
        return False
    has_mesh = tuple(phones) in history.mesh_pairs
    if has_mesh and not any(is_faulty(f"{phone}/mesh0") for phone in phones):
        return True
    return count_faulty_relays(history, start_time, end_time) <= max_faulty_relay_count and not any(
        all(map(is_faulty, history.link_names[phone])) for phone in phones
    )


def find_outages(history: History, phones: list[str], min_return_s: float = 0) -> list[Interval]:
    """Return the intervals that may have had no path. A shorter return does not end one."""
    times = sorted(
        {time for fault in history.faults for time in (fault.start_time, fault.end_time)}
    )
    outages: list[Interval] = []
    for start_time, end_time in itertools.pairwise(times):
        middle_time = (start_time + end_time) / 2
        if not has_working_path(history, phones, middle_time, middle_time):
            continues_outage = outages and start_time - outages[-1][1] <= min_return_s
            outages.append((outages.pop()[0] if continues_outage else start_time, end_time))
    return outages
