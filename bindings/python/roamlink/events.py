"""The events of `Endpoint.wait_event`. `call` and `transfer` are ids for `Endpoint.get_call` and
`Endpoint.get_transfer`."""

import ctypes
from dataclasses import dataclass
from typing import Any

from roamlink._native import Status, convert_struct


@dataclass(frozen=True)
class Event:
    pass


@dataclass(frozen=True)
class CallEvent(Event):
    call: int


@dataclass(frozen=True)
class TransferEvent(Event):
    transfer: int


@dataclass(frozen=True)
class Registered(Event):
    """The pool durably acknowledged this device's current addresses."""

    version: int


@dataclass(frozen=True)
class IncomingCall(CallEvent):
    """A peer opened a call. Frames flow at once; `Call.decline` declines it."""

    peer: str
    label: str
    deadline_s: float
    priority: str
    min_bitrate: int
    max_bitrate: int
    is_group: bool = False
    """`call` is for `Endpoint.get_group_call`, and `peer` is its owner."""


class CallConnected(CallEvent):
    """The peer knows of a call that this device opened, and a path works."""


class FrameReady(CallEvent):
    """Call `Call.receive_frame` until it returns None."""


class CallHeld(CallEvent):
    """No path answers. The call stays open for 30 s."""


class CallResumed(CallEvent):
    """A path answers again."""


@dataclass(frozen=True)
class DeadlineUnreachable(CallEvent):
    """Frames are dropped because no path is fast enough. The best would meet `deadline_s`."""

    deadline_s: float


@dataclass(frozen=True)
class TargetBitrate(CallEvent):
    """`Call.get_target_bitrate` has changed by a quarter, or has reached an end of its range."""

    bitrate: int


class TalkspurtRefused(CallEvent):
    """A link cannot carry the call at its minimum bitrate, so this talkspurt is dropped."""


@dataclass(frozen=True)
class ReceptionReport(CallEvent):
    """The share of this device's frames that reach the peer on time has changed."""

    on_time_ratio: float


@dataclass(frozen=True)
class GroupMember(CallEvent):
    """A group call has a new member, or a member's status has changed. See `Member`."""

    peer: str
    state: str
    reason: str
    can_hear: bool


@dataclass(frozen=True)
class CallClosed(CallEvent):
    """The last event of a call."""

    reason: str


@dataclass(frozen=True)
class Candidate:
    kind: str
    address: str


@dataclass(frozen=True)
class LookupCompleted(Event):
    """Has a record if `status` is OK, and otherwise a `message`."""

    lookup: int
    peer: str
    status: Status
    message: str
    version: int
    is_stale: bool
    age_s: float
    candidates: tuple[Candidate, ...]


@dataclass(frozen=True)
class TransferStarted(TransferEvent):
    """The receiver accepted an outgoing transfer. Repeats on each new connection."""

    offset_bytes: int
    size_bytes: int


@dataclass(frozen=True)
class TransferProgress(TransferEvent):
    """The first `acknowledged_bytes` are durable at the receiver."""

    acknowledged_bytes: int
    size_bytes: int


class TransferInterrupted(TransferEvent):
    """The connection closed. The transfer is retried."""


@dataclass(frozen=True)
class TransferDataLost(TransferEvent):
    """The receiver lost acknowledged bytes. The transfer continues from `offset_bytes`."""

    acknowledged_bytes: int
    offset_bytes: int


@dataclass(frozen=True)
class TransferCompleted(TransferEvent):
    """Repeats after a restart until `Transfer.confirm`."""

    size_bytes: int


@dataclass(frozen=True)
class TransferFailed(TransferEvent):
    reason: str
    message: str


@dataclass(frozen=True)
class FileReceived(TransferEvent):
    """Repeats after a restart until `Transfer.confirm`."""

    peer: str
    path: str
    size_bytes: int
    is_directory: bool


@dataclass(frozen=True)
class StreamWritable(TransferEvent):
    """The first `offset_bytes` are durable at the sender, and the stream accepts more."""

    offset_bytes: int


@dataclass(frozen=True)
class IncomingStream(TransferEvent):
    peer: str
    name: str


@dataclass(frozen=True)
class StreamData(TransferEvent):
    """Answers `Transfer.read_stream`."""

    offset_bytes: int
    data: bytes
    is_end: bool


EVENT_TYPES: dict[int, type[Event]] = {
    1: Registered,
    2: IncomingCall,
    3: CallConnected,
    4: FrameReady,
    5: CallHeld,
    6: CallResumed,
    7: DeadlineUnreachable,
    8: CallClosed,
    9: LookupCompleted,
    10: TransferStarted,
    11: TransferProgress,
    12: TransferInterrupted,
    13: TransferDataLost,
    14: TransferCompleted,
    15: TransferFailed,
    16: FileReceived,
    17: StreamWritable,
    18: IncomingStream,
    19: StreamData,
    20: TargetBitrate,
    21: TalkspurtRefused,
    22: ReceptionReport,
    23: GroupMember,
}
"""By `roamlink_event_type`. An unknown type of a newer library becomes a plain `Event`."""


def convert_event(struct: Any) -> Event:
    event_type = EVENT_TYPES.get(struct.type, Event)
    members: dict[str, object] = {}
    if event_type is StreamData:
        members["data"] = ctypes.string_at(struct.data, struct.data_size)
    elif event_type is LookupCompleted:
        candidates = struct.candidates[: struct.candidate_count] if struct.candidates else []
        members["candidates"] = tuple(convert_struct(entry, Candidate) for entry in candidates)
        members["status"] = Status(struct.status)
    return convert_struct(struct, event_type, **members)
