"""Estimates a radio's activity from a packet capture."""

import itertools
from collections.abc import Sequence

from lab.capture import CapturedPacket

BURST_SEPARATION_S = 1.0
"""Packets closer than this belong to one burst: a request, its answer and a retry."""
RADIO_TAIL_S = 10.0
"""A typical LTE inactivity timer: the radio stays connected this long after each packet."""


def get_burst_times(packets: Sequence[CapturedPacket]) -> list[float]:
    """Return when each burst of sent or received packets started."""
    times = sorted(packet.time for packet in packets)
    later = [new for old, new in itertools.pairwise(times) if new - old > BURST_SEPARATION_S]
    return times[:1] + later


def get_radio_on_s(packets: Sequence[CapturedPacket], end_time: float) -> float:
    """Return the time before `end_time` that was within RADIO_TAIL_S after a packet."""
    times = [*sorted(packet.time for packet in packets if packet.time < end_time), end_time]
    return sum(min(new - old, RADIO_TAIL_S) for old, new in itertools.pairwise(times))
