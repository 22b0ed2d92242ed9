"""Converts the times of one recording to the true clock, which is machine 0's."""

import bisect
import itertools
from operator import itemgetter

from promise_check.journal import Record

WINDOW_S = 10
"""Of each window's samples, the one with the lowest round-trip time is used."""


class Clock:
    """`samples` are records of `clock_probe`. With none, times are unchanged."""

    def __init__(self, samples: list[Record]) -> None:
        windows = itertools.groupby(samples, key=lambda sample: int(sample["time"] // WINDOW_S))
        best = [min(window, key=itemgetter("rtt_s")) for _, window in windows]
        self._times: list[float] = [sample["time"] for sample in best]
        self._offsets_s: list[float] = [sample["offset_s"] for sample in best] or [0.0]
        self.error_ms: float = max((sample["rtt_s"] for sample in best), default=0) * 1000 / 2

    def convert_time(self, time: float) -> float:
        index = bisect.bisect(self._times, time)
        if index in (0, len(self._times)):
            return time + self._offsets_s[max(index - 1, 0)]
        start_time, end_time = self._times[index - 1 : index + 1]
        start_offset_s, end_offset_s = self._offsets_s[index - 1 : index + 1]
        weight = (time - start_time) / (end_time - start_time)
        return time + start_offset_s + weight * (end_offset_s - start_offset_s)
