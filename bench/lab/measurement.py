"""Measures one silent link failure during a call."""

import os
import random
import statistics
import time
from collections.abc import Iterable, Sequence
from dataclasses import dataclass

from lab import Lab, Link, Stream
from lab.sandbox import Statistics
from lab.stream_report import DEADLINE_MS, FRAME_INTERVAL_MS

WARMUP_S = 5
MAX_PHASE_S = 2.5
"""The failure comes at a random phase of the frame cadence and of every system's timers."""
STEADY_S = 5
OBSERVATION_S = 10
SRTP_BYTES_PER_S = 136 * 1000 / FRAME_INTERVAL_MS
DEFAULT_JOB_COUNT = (len(os.sched_getaffinity(0)) + 1) // 2


@dataclass(frozen=True)
class Measurement:
    gap_ms: int
    """The worse of the talking directions."""
    on_time_ratio: float
    late_count: int
    steady_byte_ratio: float
    """IP bytes that both phones sent before the failure, over one SRTP stream per talker."""
    failure_byte_ratio: float
    """The same, in the 10 s after the failure."""
    steady_wifi_ratio: float
    """Of those bytes before the failure, the share on Wi-Fi."""
    emulator_lag_ms: float
    """The emulator's longest stall after the failure. Tens of milliseconds can cause a gap."""


def count_sent_bytes(links: Iterable[Link], start: Statistics, end: Statistics) -> int:
    devices = (link.port.device for link in links)
    return sum(end.counters[name].sent_bytes - start.counters[name].sent_bytes for name in devices)


def measure_failover(
    lab: Lab, streams: Sequence[Stream], failed_links: Sequence[Link], seed: int
) -> Measurement:
    """Talk on `streams`, which belong to one call, and fail `failed_links`."""
    phases = random.Random(seed)
    for stream in streams:
        stream.sender.start_talking()
        time.sleep(phases.uniform(0, FRAME_INTERVAL_MS / 1000))
    time.sleep(WARMUP_S + phases.uniform(0, MAX_PHASE_S))
    start = lab.get_statistics()
    time.sleep(STEADY_S)
    before = lab.get_statistics()
    failure_time = lab.fail_links(*failed_links)
    time.sleep(OBSERVATION_S)
    after = lab.get_statistics()
    # The gap includes the frames that were in flight when the links failed.
    interval = (failure_time - DEADLINE_MS / 1000, failure_time + OBSERVATION_S)
    reports = [stream.get_report(*interval) for stream in streams]
    phones = [streams[0].sender.host, streams[0].receiver.host]
    links = [link for phone in phones for link in phone.links.values()]
    steady_bytes = count_sent_bytes(links, start, before)
    reference_bytes_per_s = SRTP_BYTES_PER_S * len(streams)
    return Measurement(
        gap_ms=max(report.gap_ms for report in reports),
        on_time_ratio=statistics.mean(report.on_time_ratio for report in reports),
        late_count=sum(report.late_count for report in reports),
        steady_byte_ratio=steady_bytes / STEADY_S / reference_bytes_per_s,
        failure_byte_ratio=count_sent_bytes(links, before, after)
        / OBSERVATION_S
        / reference_bytes_per_s,
        steady_wifi_ratio=count_sent_bytes((p.wifi for p in phones), start, before) / steady_bytes,
        emulator_lag_ms=after.max_lag_ms,
    )
