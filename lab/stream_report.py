"""Judges one direction of a call from what the applications at its ends sent and received."""

import itertools
import math
from collections.abc import Sequence
from dataclasses import dataclass

FRAME_INTERVAL_MS = 20
DEADLINE_MS = 110
STALE_DELAY_MS = 1000
"""No scheduling delay of a busy test machine explains a delivery this late."""
RECOVERY_FRAME_COUNT = 10
"""The consecutive on-time frames that end an impaired span."""


@dataclass(frozen=True)
class FrameRecord:
    """A frame at the sending or the receiving application. `data` is unique within a lab."""

    time: float
    data: bytes


@dataclass(frozen=True)
class FrameOutcome:
    send_time: float
    data: bytes
    delay_ms: float | None
    """Of the first delivery; None if there was none."""

    @property
    def is_on_time(self) -> bool:
        return self.delay_ms is not None and self.delay_ms <= DEADLINE_MS


@dataclass(frozen=True)
class StreamReport:
    frames: list[FrameOutcome]
    """The frames sent in the report's interval. The counts below cover the whole stream."""
    late_count: int
    stale_count: int
    """The late deliveries that took over STALE_DELAY_MS."""
    duplicate_count: int
    reordered_count: int
    misdelivered_count: int
    """Deliveries that the peer never sent: another stream's frames, or altered ones."""

    @property
    def gaps(self) -> list[list[FrameOutcome]]:
        """The runs of frames not delivered within the deadline."""
        runs = itertools.groupby(self.frames, key=lambda frame: frame.is_on_time)
        return [list(run) for is_on_time, run in runs if not is_on_time]

    @property
    def gap_ms(self) -> int:
        """The length of the longest gap."""
        return max(map(len, self.gaps), default=0) * FRAME_INTERVAL_MS

    @property
    def on_time_ratio(self) -> float:
        return sum(frame.is_on_time for frame in self.frames) / len(self.frames)

    @property
    def delays_ms(self) -> list[float]:
        return [frame.delay_ms for frame in self.frames if frame.delay_ms is not None]

    def get_violations(self, *, include_late: bool = False) -> dict[str, int]:
        """Return the nonzero counts of what an application must never see.

        `include_late` applies the exact deadline. That needs an idle machine, since the delay
        also covers the scheduling of the UDP bridges.
        """
        counts = {
            "late": self.late_count if include_late else 0,
            "stale": self.stale_count,
            "duplicate": self.duplicate_count,
            "reordered": self.reordered_count,
            "misdelivered": self.misdelivered_count,
        }
        return {name: count for name, count in counts.items() if count}


def check_stream(
    sent: Sequence[FrameRecord],
    received: Sequence[FrameRecord],
    start_time: float = 0,
    end_time: float = math.inf,
) -> StreamReport:
    """Match deliveries to the frames sent. Raises if none was sent in [start_time, end_time)."""
    indices = {frame.data: index for index, frame in enumerate(sent)}
    delays_ms: dict[int, float] = {}
    highest_index = -1
    duplicate_count = reordered_count = misdelivered_count = 0
    for delivery in received:
        index = indices.get(delivery.data)
        if index is None:
            misdelivered_count += 1
        elif index in delays_ms:
            duplicate_count += 1
        else:
            delays_ms[index] = (delivery.time - sent[index].time) * 1000
            reordered_count += index < highest_index
            highest_index = max(highest_index, index)
    frames = [
        FrameOutcome(frame.time, frame.data, delays_ms.get(index))
        for index, frame in enumerate(sent)
        if start_time <= frame.time < end_time
    ]
    if not frames:
        raise ValueError(f"no frame was sent from start_time={start_time} to end_time={end_time}")
    return StreamReport(
        frames=frames,
        late_count=sum(delay_ms > DEADLINE_MS for delay_ms in delays_ms.values()),
        stale_count=sum(delay_ms > STALE_DELAY_MS for delay_ms in delays_ms.values()),
        duplicate_count=duplicate_count,
        reordered_count=reordered_count,
        misdelivered_count=misdelivered_count,
    )
