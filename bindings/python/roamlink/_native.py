"""The declarations of roamlink/roamlink.h for ctypes, which releases the GIL during each call."""

import ctypes
import dataclasses
import enum
import math
import operator
import os
import time
from collections.abc import Callable, Generator
from ctypes import (
    CFUNCTYPE,
    POINTER,
    c_bool,
    c_char,
    c_char_p,
    c_double,
    c_int,
    c_int64,
    c_size_t,
    c_uint8,
    c_uint16,
    c_uint32,
    c_uint64,
    c_void_p,
)
from typing import Any, TypeVar

Record = TypeVar("Record")

LIBRARY_PATH = os.environ.get("ROAMLINK_LIBRARY", "libroamlink_c.so.0")
MAX_FRAME_SIZE = 960
MAX_NAME_SIZE = 63
MAX_WAIT_S = 0.2
"""Python handles signals only between native calls, so longer waits are split."""


class Status(enum.IntEnum):
    OK = 0
    INVALID_ARGUMENT = 1
    NOT_FOUND = 2
    ALREADY_EXISTS = 3
    LIMIT_EXCEEDED = 4
    UNAVAILABLE = 5
    PERMISSION_DENIED = 6
    CORRUPT_DATA = 7
    UNSUPPORTED_VERSION = 8
    IO_ERROR = 9
    CLOSED = 10
    TIMEOUT = 11
    INTERNAL_ERROR = 12


class RoamlinkError(Exception):
    """A failure that the library reported."""

    def __init__(self, status: Status, message: str) -> None:
        super().__init__(message)
        self.status = status


def define_struct(struct_name: str, /, **fields: Any) -> Any:
    return type(struct_name, (ctypes.Structure,), {"_fields_": list(fields.items())})


LogFunction = CFUNCTYPE(None, c_void_p, c_bool, c_char_p)
BindSocketFunction = CFUNCTYPE(c_bool, c_void_p, c_char_p, c_int)
EndpointOptions = define_struct(
    "roamlink_endpoint_options",
    struct_size=c_size_t,
    state_directory=c_char_p,
    receive_directory=c_char_p,
    max_transfer_size=c_uint64,
    log=LogFunction,
    log_context=c_void_p,
    port=c_uint16,
    accepts_streams=c_bool,
    disables_link_discovery=c_bool,
    disables_tcp_fallback=c_bool,
    disables_port_mapping=c_bool,
    disables_gateway=c_bool,
    gateway_rate_bits_per_s=c_uint32,
    metered_links=POINTER(c_char_p),
    metered_link_count=c_size_t,
    excluded_links=POINTER(c_char_p),
    excluded_link_count=c_size_t,
    allowed_senders=POINTER(c_char_p),
    allowed_sender_count=c_size_t,
    refused_senders=POINTER(c_char_p),
    refused_sender_count=c_size_t,
    max_transfers_per_sender=c_size_t,
    max_bytes_per_sender=c_uint64,
    forwards_files_over_cellular=c_bool,
    bind_socket=BindSocketFunction,
    bind_socket_context=c_void_p,
)
LinkOptions = define_struct(
    "roamlink_link_options",
    struct_size=c_size_t,
    name=c_char_p,
    kind=c_char_p,
    addresses=POINTER(c_char_p),
    address_count=c_size_t,
    sockets=POINTER(c_int),
    socket_count=c_size_t,
    mtu=c_uint16,
    is_metered=c_bool,
)
Path = define_struct(
    "roamlink_path",
    **dict.fromkeys(["link", "remote", "kind", "role"], c_char_p),
    rtt_us=c_int64,
    loss_ratio=c_double,
    has_lease=c_bool,
)
Frame = define_struct(
    "roamlink_frame",
    struct_size=c_size_t,
    sequence=c_uint64,
    age_us=c_int64,
    size=c_size_t,
    payload=c_uint8 * MAX_FRAME_SIZE,
    is_fallback=c_bool,
    speaker=c_char * (MAX_NAME_SIZE + 1),
    deadline_us=c_int64,
    ends_talkspurt=c_bool,
    receive_time_us=c_int64,
    expiry_time_us=c_int64,
)
Member = define_struct(
    "roamlink_member", **dict.fromkeys(["name", "state", "reason"], c_char_p), can_hear=c_bool
)
CallStats = define_struct(
    "roamlink_call_stats",
    struct_size=c_size_t,
    submitted_frame_count=c_uint64,
    unsent_frame_count=c_uint64,
    redundant_copy_count=c_uint64,
    delivered_frame_count=c_uint64,
    missed_frame_count=c_uint64,
    late_copy_count=c_uint64,
    refused_frame_count=c_uint64,
    peer_on_time_frame_count=c_uint64,
)
CallOptions = define_struct(
    "roamlink_call_options",
    struct_size=c_size_t,
    label=c_char_p,
    priority=c_char_p,
    deadline_us=c_int64,
    min_bitrate=c_uint32,
    max_bitrate=c_uint32,
)
FrameOptions = define_struct(
    "roamlink_frame_options",
    struct_size=c_size_t,
    age_us=c_int64,
    fallback_payload=c_char_p,
    fallback_size=c_size_t,
    ends_talkspurt=c_bool,
)
TransferStatus = define_struct(
    "roamlink_transfer_status",
    transfer=c_uint64,
    **dict.fromkeys(["direction", "state", "peer", "name"], c_char_p),
    size_bytes=c_uint64,
    acknowledged_bytes=c_uint64,
    bytes_per_second=c_double,
)
Candidate = define_struct("roamlink_candidate", kind=c_char_p, address=c_char_p)
Event = define_struct(
    "roamlink_event",
    type=c_int,
    status=c_int,
    **dict.fromkeys(["call", "transfer", "lookup", "version"], c_uint64),
    **dict.fromkeys(["offset_bytes", "acknowledged_bytes", "size_bytes"], c_uint64),
    **dict.fromkeys(["deadline_us", "age_us"], c_int64),
    **dict.fromkeys(["peer", "label", "name", "path", "reason", "message"], c_char_p),
    data=c_void_p,
    data_size=c_size_t,
    candidates=POINTER(Candidate),
    candidate_count=c_size_t,
    **dict.fromkeys(["is_stale", "is_directory", "is_end"], c_bool),
    priority=c_char_p,
    on_time_ratio=c_double,
    **dict.fromkeys(["bitrate", "min_bitrate", "max_bitrate"], c_uint32),
    **dict.fromkeys(["is_group", "can_hear"], c_bool),
    state=c_char_p,
)
Visitor = CFUNCTYPE(None, ctypes.py_object, c_void_p)

_PARAMETERS_AFTER_ENDPOINT: dict[str, list[Any]] = {
    "close_endpoint": [],
    "get_device_name": [POINTER(c_char_p)],
    "add_link": [POINTER(LinkOptions), POINTER(c_uint8)],
    "remove_link": [c_uint8],
    "add_peer_candidate": [c_char_p, c_char_p],
    "set_time_reference": [c_int64, c_int64],
    "start_lookup": [c_char_p, POINTER(c_uint64)],
    "list_paths": [c_char_p, Visitor, ctypes.py_object],
    "open_call_with_options": [c_char_p, POINTER(CallOptions), POINTER(c_uint64)],
    "get_target_bitrate": [c_uint64, POINTER(c_uint32)],
    "send_frame_with_options": [c_uint64, c_char_p, c_size_t, POINTER(FrameOptions)],
    "receive_frame": [c_uint64, c_int64, POINTER(Frame)],
    "set_call_deadline": [c_uint64, c_int64],
    "get_call_stats": [c_uint64, POINTER(CallStats)],
    "close_call": [c_uint64],
    "decline_call": [c_uint64],
    "reject_call_format": [c_uint64],
    "open_group_call": [POINTER(c_char_p), c_size_t, POINTER(CallOptions), POINTER(c_uint64)],
    "add_member": [c_uint64, c_char_p],
    "remove_member": [c_uint64, c_char_p],
    "list_members": [c_uint64, Visitor, ctypes.py_object],
    "send_file": [c_char_p, c_char_p, c_char_p, POINTER(c_uint64)],
    "sync_transfers": [],
    "cancel_transfer": [c_uint64],
    "confirm_transfer": [c_uint64],
    "open_stream": [c_char_p, c_char_p, POINTER(c_uint64)],
    "write_stream": [c_uint64, c_uint64, c_char_p, c_size_t, POINTER(c_size_t)],
    "finish_stream": [c_uint64],
    "read_stream": [c_uint64, c_uint64, c_size_t],
    "list_transfers": [Visitor, ctypes.py_object],
    "wait_event": [c_int64, POINTER(POINTER(Event))],
    "get_event_descriptor": [POINTER(c_int)],
}


def check_status(status: Any, *_: object) -> Any:
    """Raise for a failure. Return False for a timeout, else True."""
    if status not in (Status.OK, Status.TIMEOUT):
        raise RoamlinkError(Status(status), os.fsdecode(library.roamlink_get_last_error()))
    return status == Status.OK


def _load_library() -> ctypes.CDLL:
    loaded = ctypes.CDLL(LIBRARY_PATH)
    signatures = {name: [c_void_p, *types] for name, types in _PARAMETERS_AFTER_ENDPOINT.items()}
    signatures["open_endpoint"] = [POINTER(EndpointOptions), POINTER(c_void_p)]
    for name, parameter_types in signatures.items():
        function = getattr(loaded, f"roamlink_{name}")
        function.argtypes = parameter_types
        function.errcheck = check_status
    for function in (loaded.roamlink_free_endpoint, loaded.roamlink_free_event):
        function.argtypes = [c_void_p]
        function.restype = None
    loaded.roamlink_get_last_error.restype = c_char_p
    return loaded


library = _load_library()


def create_struct(struct_type: Any, **members: object) -> Any:
    return struct_type(struct_size=ctypes.sizeof(struct_type), **members)


def encode_text(text: "str | os.PathLike[str]") -> bytes:
    encoded = os.fsencode(text)
    if b"\0" in encoded:
        raise ValueError(f"{text!r} contains a null character")
    return encoded


def check_unsigned(name: str, value: int, bit_count: int) -> int:
    """Return `value`, which ctypes would otherwise truncate silently."""
    if not 0 <= value < 2**bit_count:
        raise ValueError(f"{name} must be from 0 to {2**bit_count - 1}, got {value}")
    return value


def to_microseconds(name: str, seconds: float) -> int:
    return check_unsigned(f"{name} in microseconds", math.ceil(seconds * 1e6), 63)


def convert_struct(struct: Any, record_type: type[Record], **members: object) -> Record:
    """Fill the dataclass `record_type` from `members`, and else from `struct`."""
    for field in dataclasses.fields(record_type):
        if field.name in members:
            continue
        if field.name.endswith("_s"):
            members[field.name] = getattr(struct, f"{field.name[:-2]}_us") / 1e6
        else:
            value = getattr(struct, field.name)
            members[field.name] = os.fsdecode(value) if isinstance(value, bytes) else value
    return record_type(**members)


_CALL_CONTEXT = Visitor(operator.call)


def collect_records(
    visit_all: Callable[[Any, Any], object], struct_type: Any, record_type: type[Record]
) -> list[Record]:
    """`visit_all` passes a visitor and its context to a native listing function."""
    records: list[Record] = []
    errors: list[BaseException] = []

    # ctypes discards what a signal handler raises in a callback. A function can be interrupted
    # before its `try`, but a generator resumes within it.
    def receive_records() -> Generator[None, int, None]:
        try:
            while True:
                address = yield
                records.append(convert_struct(struct_type.from_address(address), record_type))
        except GeneratorExit:
            raise
        except BaseException as error:
            errors.append(error)
        while True:
            yield

    receiver = receive_records()
    next(receiver)
    visit_all(_CALL_CONTEXT, receiver.send)
    if errors:
        raise errors.pop()
    return records


def wait_in_slices(wait: Callable[[int], bool], timeout_s: float | None) -> bool:
    """Call `wait` with timeouts in microseconds until it returns True or `timeout_s` has passed."""
    deadline = math.inf if timeout_s is None else time.monotonic() + timeout_s
    while True:
        remaining_s = max(deadline - time.monotonic(), 0)
        if wait(to_microseconds("timeout_s", min(remaining_s, MAX_WAIT_S))):
            return True
        if time.monotonic() >= deadline:
            return False
