"""The record of one run. Every time is on the true clock, machine 0's, in seconds.

An event's time is its own `time`, or else when the recorder read it, which is never earlier than
the event. A command's start time is taken before the process starts, so it is never later.
"""

import bisect
import enum
import math
from collections import defaultdict
from dataclasses import dataclass, field
from operator import itemgetter

from lab.process import Event
from lab.stream_report import FrameRecord

Interval = tuple[float, float]


class FaultKind(enum.StrEnum):
    LINK_OUTAGE = "link_outage"
    """The target is PHONE/LINK. A NAT rebind or a new address is a very short outage."""
    THROTTLE = "throttle"
    """The uplink of PHONE/LINK carries one stream only below its maximum bitrate."""
    PAUSE = "pause"
    CUT_OFF = "cut_off"
    PARTITION = "partition"
    """From the other servers only."""
    POWER_LOSS = "power_loss"
    KILL = "kill"
    KILL_OLD_DISK = "kill_old_disk"
    KILL_EMPTY_DISK = "kill_empty_disk"


DISK_LOSS_KINDS = (FaultKind.KILL_OLD_DISK, FaultKind.KILL_EMPTY_DISK)
KILL_KINDS = (FaultKind.KILL, FaultKind.POWER_LOSS, *DISK_LOSS_KINDS)


@dataclass
class Fault:
    kind: FaultKind
    target: str
    start_time: float
    end_time: float = math.inf
    description: str = ""

    def overlaps(self, start_time: float, end_time: float) -> bool:
        return self.start_time <= end_time and start_time <= self.end_time

    def measure_overlap_s(self, start_time: float, end_time: float) -> float:
        return max(min(self.end_time, end_time) - max(self.start_time, start_time), 0)


@dataclass(frozen=True)
class Stall:
    """Between the two times, `target` was held up for `duration_ms`.

    The target is a device that waited for a CPU, a link emulator, or the network between machines.
    """

    target: str
    start_time: float
    end_time: float
    duration_ms: float


@dataclass
class CommandRun:
    """One process of `roamlink COMMAND` on `phone`, for `peer` if the command has one."""

    phone: str
    peer: str
    start_time: float
    end_time: float = math.inf
    """When the recorder saw its exit."""
    events: list[Event] = field(default_factory=list)
    exit_status: int | None = None
    error_output: str = ""

    def get_events(self, *names: str) -> list[Event]:
        return [event for event in self.events if event.get("event") in names]


@dataclass
class StreamRecord:
    sender: str
    receiver: str
    sent: list[FrameRecord]
    received: list[FrameRecord]


@dataclass
class CallRecord:
    """All calls from `caller` to `callee`. A new one starts when the previous one has closed."""

    caller: str
    callee: str
    runs: list[CommandRun] = field(default_factory=list)
    streams: list[StreamRecord] = field(default_factory=list)
    is_elastic: bool = False
    group_owner: str = ""
    """Set if the two phones are members of a group call."""


@dataclass(frozen=True)
class HandshakeSample:
    phone: str
    peer: str
    start_time: float
    end_time: float
    handshake_count: int


@dataclass(frozen=True)
class DiskSample:
    """The receiver's files held the first `intact_bytes` of the source at `time` or later."""

    time: float
    intact_bytes: int


@dataclass
class TransferRecord:
    """One file. `send` runs again until it reports completion."""

    sender: str
    receiver: str
    name: str
    size_bytes: int
    source_hash: str
    runs: list[CommandRun] = field(default_factory=list)
    disk_samples: list[DiskSample] = field(default_factory=list)
    delivered_hashes: list[str] = field(default_factory=list)
    """Of each copy in the receive directory at the end of the run."""


@dataclass(frozen=True)
class StrayPacket:
    """A packet with media or plaintext that the bystander, a host outside the fleet, captured."""

    time: float
    source: str
    destination: str
    """An IP address."""
    connection_id: bytes
    has_plaintext: bool


@dataclass
class History:
    start_time: float = 0
    end_time: float = math.inf
    clock_error_ms: float = 0
    """The largest error of a difference between the times of two machines."""
    send_durations_s: dict[bytes, float] = field(default_factory=dict)
    """How long an application's `send_frame` took, by the frame's data."""
    recorder_errors: list[tuple[float, str]] = field(default_factory=list)
    server_names: list[str] = field(default_factory=list)
    servers_by_address: dict[str, str] = field(default_factory=dict)
    link_names: dict[str, list[str]] = field(default_factory=dict)
    """The links of each phone that reach the Internet, each as PHONE/LINK."""
    mesh_pairs: list[tuple[str, ...]] = field(default_factory=list)
    """Phones that share a mesh through their links PHONE/mesh0, in both orders."""
    host_addresses: dict[str, set[str]] = field(default_factory=dict)
    """Every IP address that each phone has had."""
    faults_by_target: dict[str, list[Fault]] = field(default_factory=lambda: defaultdict(list))
    stalls: list[Stall] = field(default_factory=list)
    random_losses: dict[tuple[str, bool], list[Interval]] = field(
        default_factory=lambda: defaultdict(list)
    )
    """When a link lost packets at random, by `(PHONE/LINK, is_uplink)`. In time order."""
    daemon_runs: list[CommandRun] = field(default_factory=list)
    """Of `roamlink up` and `roamlink-server`."""
    calls: list[CallRecord] = field(default_factory=list)
    handshake_samples: list[HandshakeSample] = field(default_factory=list)
    transfers: list[TransferRecord] = field(default_factory=list)
    lookups: list[CommandRun] = field(default_factory=list)
    takeover_times: dict[str, float] = field(default_factory=dict)
    """When each address passed from a NAT to the bystander."""
    stray_packets: list[StrayPacket] = field(default_factory=list)
    unleased_control_packet_count: int = 0
    """Packets without media at the address that phones were wrongly given for their peers."""

    @property
    def faults(self) -> list[Fault]:
        return [fault for faults in self.faults_by_target.values() for fault in faults]

    def add_fault(self, fault: Fault) -> None:
        self.faults_by_target[fault.target].append(fault)

    def has_random_loss(self, sender: str, receiver: str, interval: Interval) -> bool:
        """Whether an uplink of `sender` or a downlink of `receiver` lost a packet at random."""
        links = [(link, True) for link in self.link_names[sender]]
        for key in links + [(link, False) for link in self.link_names[receiver]]:
            losses = self.random_losses.get(key, [])
            index = bisect.bisect_left(losses, interval[0], key=itemgetter(1))
            if index < len(losses) and losses[index][0] <= interval[1]:
                return True
        return False

    def find_faults(
        self, targets: list[str], start_time: float, end_time: float, *kinds: FaultKind
    ) -> list[Fault]:
        """Return the faults of `targets` in the interval; with `kinds`, only those."""
        return [
            fault
            for target in targets
            for fault in self.faults_by_target.get(target, ())
            if fault.overlaps(start_time, end_time) and (not kinds or fault.kind in kinds)
        ]

    def get_stalls_ms(self, start_time: float, end_time: float) -> dict[str, float]:
        """Return an upper bound of the time that each target was held up in the interval."""
        stalls_ms: dict[str, float] = defaultdict(float)
        for stall in self.stalls:
            if stall.start_time <= end_time and start_time <= stall.end_time:
                stalls_ms[stall.target] += stall.duration_ms
        return stalls_ms

    def get_longest_stall_ms(self, devices: list[str], start_time: float, end_time: float) -> float:
        """Like `get_path_stall_ms`, but for one sample and not for their sum."""
        other_devices = {*self.link_names, *self.server_names} - set(devices)
        return max(
            (
                stall.duration_ms
                for stall in self.stalls
                if stall.target not in other_devices
                and stall.start_time <= end_time
                and start_time <= stall.end_time
            ),
            default=0,
        )

    def get_path_stall_ms(self, devices: list[str], start_time: float, end_time: float) -> float:
        """Return the longest stall of one of `devices`, or of what carries their packets."""
        other_devices = {*self.link_names, *self.server_names} - set(devices)
        stalls_ms = self.get_stalls_ms(start_time, end_time)
        return max((stalls_ms[name] for name in stalls_ms.keys() - other_devices), default=0)
