"""One device."""

import atexit
import contextlib
import ctypes
import logging
import os
import select
import socket
import threading
import time
import weakref
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import partial
from typing import Any, Literal

from roamlink import _native
from roamlink._native import check_unsigned, encode_text, library
from roamlink.events import Event, convert_event
from roamlink.sessions import Call, GroupCall, Transfer

FilePath = str | os.PathLike[str]
LinkKind = Literal["wifi", "cellular", "mesh", "wired"]


@dataclass(frozen=True)
class Path:
    link: str
    remote: str
    kind: str
    role: str
    rtt_s: float
    loss_ratio: float
    has_lease: bool


@dataclass(frozen=True)
class TransferStatus:
    transfer: int
    direction: str
    state: str
    peer: str
    name: str
    size_bytes: int
    acknowledged_bytes: int
    bytes_per_second: float


def _log_message(_context: object, is_warning: bool, message: bytes) -> None:
    level = logging.WARNING if is_warning else logging.INFO
    logging.getLogger("roamlink").log(level, "%s", os.fsdecode(message))


_LOG_FUNCTION = _native.LogFunction(_log_message)
_open_handles: "weakref.WeakValueDictionary[int, ctypes.c_void_p]" = weakref.WeakValueDictionary()


@atexit.register
def _close_endpoints() -> None:
    for handle in list(_open_handles.values()):
        library.roamlink_close_endpoint(handle)


def _encode_strings(parameter: str, strings: Sequence[str]) -> "ctypes.Array[ctypes.c_char_p]":
    if isinstance(strings, str):
        raise TypeError(f"{parameter} must be a list of strings, not the string {strings!r}")
    return (ctypes.c_char_p * len(strings))(*map(encode_text, strings))


def _create_call_options(
    label: str, deadline_s: float, min_bitrate: int, max_bitrate: int, priority: str
) -> Any:
    return _native.create_struct(
        _native.CallOptions,
        label=encode_text(label),
        priority=encode_text(priority),
        deadline_us=_native.to_microseconds("deadline_s", deadline_s),
        min_bitrate=_native.check_unsigned("min_bitrate", min_bitrate, 32),
        max_bitrate=_native.check_unsigned("max_bitrate", max_bitrate, 32),
    )


class _PendingEvent:
    """One event on its way from the native queue to the application.

    A signal handler can raise after any call, so each step keeps its result here.
    """

    def __init__(self) -> None:
        self.pointer = ctypes.POINTER(_native.Event)()
        self.event: Event | None = None


class _EventReceiver:
    """The native queue, preceded by the events whose `wait_event` an exception has interrupted."""

    def __init__(self, handle: ctypes.c_void_p) -> None:
        self._handle = handle
        self._process_id = os.getpid()
        self._lock = threading.RLock()
        self._interrupted_events: list[_PendingEvent] = []
        # The pipe holds one byte for each of `_interrupted_events`.
        self._pipe_reader, self._pipe_writer = os.pipe()
        for descriptor in (self._pipe_reader, self._pipe_writer):
            weakref.finalize(self, os.close, descriptor).atexit = False
        self._poller = select.epoll()
        self._poller.register(self._pipe_reader, select.EPOLLIN)

    def get_descriptor(self) -> int:
        with contextlib.suppress(FileExistsError):
            self._poller.register(self._get_native_descriptor(), select.EPOLLIN)
        return self._poller.fileno()

    def _get_native_descriptor(self) -> int:
        descriptor = ctypes.c_int()
        library.roamlink_get_event_descriptor(self._handle, descriptor)
        return descriptor.value

    def receive_event(self, timeout_s: float | None) -> Event | None:
        pending = _PendingEvent()
        try:
            has_event = _native.wait_in_slices(partial(self._take_event, pending), timeout_s)
            if has_event and pending.event is None:
                pending.event = convert_event(pending.pointer.contents)
                library.roamlink_free_event(pending.pointer)
        except BaseException:
            if pending.pointer and os.getpid() == self._process_id:
                with self._lock:
                    self._interrupted_events[:0] = [pending]
                    os.write(self._pipe_writer, b"1")
            raise
        return pending.event

    def _take_event(self, pending: _PendingEvent, timeout_us: int) -> bool:
        # A child of `fork` shares the pipe, and the events are its parent's.
        if self._interrupted_events and os.getpid() == self._process_id:
            with self._lock:
                for interrupted in self._interrupted_events:
                    pending.pointer, pending.event = interrupted.pointer, interrupted.event
                    del self._interrupted_events[0]
                    os.read(self._pipe_reader, 1)
                    return True
        if threading.current_thread() is not threading.main_thread():
            return bool(library.roamlink_wait_event(self._handle, timeout_us, pending.pointer))
        # A native wait outlasts a signal, and would take a stored failure that the program, which
        # the signal's handler ends, never gets. Python's own wait ends at the signal.
        deadline = time.monotonic() + timeout_us / 1e6
        while not library.roamlink_wait_event(self._handle, 0, pending.pointer):
            remaining_s = deadline - time.monotonic()
            if remaining_s <= 0:
                return False
            poller = select.poll()
            poller.register(self._get_native_descriptor(), select.POLLIN)
            poller.poll(remaining_s * 1000)
        return True


def _wrap_bind_socket(bind_socket: Callable[[str, socket.socket], None]) -> object:
    def try_bind_socket(_context: object, link_name: bytes, descriptor: int) -> bool:
        try:
            with socket.socket(fileno=os.dup(descriptor)) as duplicate:
                bind_socket(os.fsdecode(link_name), duplicate)
        except BaseException:  # ctypes would discard it, and return an undefined value.
            logging.getLogger("roamlink").exception("bind_socket failed for link %r", link_name)
            return False
        return True

    return _native.BindSocketFunction(try_bind_socket)


class Endpoint:
    """A device's sockets and background threads. Thread-safe, and a context manager.

    Methods raise `RoamlinkError`. Diagnostics go to the logger "roamlink".
    """

    def __init__(
        self,
        state_directory: FilePath = "",
        *,
        receive_directory: FilePath = "",
        max_transfer_size: int = 0,
        accepts_streams: bool = False,
        allowed_senders: Sequence[str] = (),
        refused_senders: Sequence[str] = (),
        max_transfers_per_sender: int = 0,
        max_bytes_per_sender: int = 0,
        discovers_links: bool = True,
        port: int = 0,
        metered_links: Sequence[str] = (),
        excluded_links: Sequence[str] = (),
        uses_tcp_fallback: bool = True,
        uses_port_mapping: bool = True,
        forwards_for_neighbors: bool = True,
        forwards_files_over_cellular: bool = False,
        gateway_rate_bits_per_s: int = 0,
        bind_socket: Callable[[str, socket.socket], None] | None = None,
    ) -> None:
        """Open the device. An empty or zero argument selects the default of roamlink.h.

        `bind_socket` receives a link's name and a new socket, and raises to refuse that socket.
        """
        bind_function = (
            _wrap_bind_socket(bind_socket) if bind_socket else _native.BindSocketFunction(0)
        )
        options = _native.create_struct(
            _native.EndpointOptions,
            state_directory=encode_text(state_directory),
            receive_directory=encode_text(receive_directory),
            max_transfer_size=check_unsigned("max_transfer_size", max_transfer_size, 64),
            log=_LOG_FUNCTION,
            port=check_unsigned("port", port, 16),
            accepts_streams=accepts_streams,
            allowed_senders=_encode_strings("allowed_senders", allowed_senders),
            allowed_sender_count=len(allowed_senders),
            refused_senders=_encode_strings("refused_senders", refused_senders),
            refused_sender_count=len(refused_senders),
            max_transfers_per_sender=check_unsigned(
                "max_transfers_per_sender", max_transfers_per_sender, 32
            ),
            max_bytes_per_sender=check_unsigned("max_bytes_per_sender", max_bytes_per_sender, 64),
            disables_link_discovery=not discovers_links,
            disables_tcp_fallback=not uses_tcp_fallback,
            disables_port_mapping=not uses_port_mapping,
            disables_gateway=not forwards_for_neighbors,
            forwards_files_over_cellular=forwards_files_over_cellular,
            gateway_rate_bits_per_s=check_unsigned(
                "gateway_rate_bits_per_s", gateway_rate_bits_per_s, 32
            ),
            metered_links=_encode_strings("metered_links", metered_links),
            metered_link_count=len(metered_links),
            excluded_links=_encode_strings("excluded_links", excluded_links),
            excluded_link_count=len(excluded_links),
            bind_socket=bind_function,
        )
        self._handle = ctypes.c_void_p()
        # The library calls it for as long as the handle exists.
        vars(self._handle)["bind_function"] = bind_function
        library.roamlink_open_endpoint(options, self._handle)
        free = weakref.finalize(self._handle, library.roamlink_free_endpoint, self._handle.value)
        # At exit, daemon threads may still use the handle, so it is closed but not freed.
        free.atexit = False
        _open_handles[id(self._handle)] = self._handle
        self._event_receiver = _EventReceiver(self._handle)

    def __enter__(self) -> "Endpoint":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """End all calls and unlock the state directory. Unfinished transfers resume next time."""
        library.roamlink_close_endpoint(self._handle)

    @property
    def name(self) -> str:
        name = ctypes.c_char_p()
        library.roamlink_get_device_name(self._handle, name)
        return os.fsdecode(name.value or b"")

    def fileno(self) -> int:
        """Return a descriptor that is readable while an event is queued, for select or asyncio."""
        return self._event_receiver.get_descriptor()

    def poll_event(self) -> Event | None:
        return self.wait_event(0)

    def wait_event(self, timeout_s: float | None = None) -> Event | None:
        """Return the oldest event, or None after `timeout_s`. Raises after `close`."""
        return self._event_receiver.receive_event(timeout_s)

    def open_call(
        self,
        peer: str,
        *,
        label: str = "",
        deadline_s: float = 0.11,
        min_bitrate: int = 0,
        max_bitrate: int = 0,
        priority: str = "normal",
    ) -> Call:
        """Start a call. Frames may be submitted at once.

        The bitrates, in bit/s, limit `Call.get_target_bitrate` at both ends; 0 means frames of a
        fixed size. `priority` is "low", "normal", "high" or "emergency".
        """
        options = _create_call_options(label, deadline_s, min_bitrate, max_bitrate, priority)
        function = library.roamlink_open_call_with_options
        return self.get_call(self._create_id(function, encode_text(peer), options))

    def get_call(self, call_id: int) -> Call:
        return Call(self._handle, call_id)

    def open_group_call(
        self,
        members: Sequence[str],
        *,
        label: str = "",
        deadline_s: float = 0.11,
        min_bitrate: int = 0,
        max_bitrate: int = 0,
        priority: str = "normal",
    ) -> GroupCall:
        """Start a call among this device and `members`. The options are those of `open_call`."""
        options = _create_call_options(label, deadline_s, min_bitrate, max_bitrate, priority)
        names = _encode_strings("members", members)
        function = library.roamlink_open_group_call
        return self.get_group_call(self._create_id(function, names, len(names), options))

    def get_group_call(self, call_id: int) -> GroupCall:
        return GroupCall(self._handle, call_id)

    def send_file(self, peer: str, path: FilePath, name: str = "") -> Transfer:
        """Send a file, or resume the stored transfer with the same arguments."""
        arguments = map(encode_text, (peer, path, name))
        return self.get_transfer(self._create_id(library.roamlink_send_file, *arguments))

    def open_stream(self, peer: str, name: str) -> Transfer:
        """Open or resume an outgoing stream. `StreamWritable` follows."""
        arguments = map(encode_text, (peer, name))
        return self.get_transfer(self._create_id(library.roamlink_open_stream, *arguments))

    def get_transfer(self, transfer_id: int) -> Transfer:
        return Transfer(self._handle, transfer_id)

    def sync_transfers(self) -> None:
        """Wait until earlier submissions, cancellations and confirmations are durable, or raise."""
        library.roamlink_sync_transfers(self._handle)

    def list_transfers(self) -> list[TransferStatus]:
        """Return the unfinished and the unconfirmed transfers."""
        return _native.collect_records(
            lambda *visitor: library.roamlink_list_transfers(self._handle, *visitor),
            _native.TransferStatus,
            TransferStatus,
        )

    def list_paths(self, peer: str) -> list[Path]:
        return _native.collect_records(
            lambda *visitor: library.roamlink_list_paths(self._handle, encode_text(peer), *visitor),
            _native.Path,
            Path,
        )

    def start_lookup(self, peer: str) -> int:
        """Return the `lookup` of the `LookupCompleted` that follows."""
        return self._create_id(library.roamlink_start_lookup, encode_text(peer))

    def add_link(
        self,
        name: str,
        kind: LinkKind,
        *,
        addresses: Sequence[str] = (),
        sockets: Sequence[socket.socket] = (),
        mtu: int = 1500,
        is_metered: bool = False,
    ) -> int:
        """Add a link on bound UDP `sockets`, or bind `addresses` ("IP:PORT"). Return an id."""
        options = _native.create_struct(
            _native.LinkOptions,
            name=encode_text(name),
            kind=encode_text(kind),
            addresses=_encode_strings("addresses", addresses),
            address_count=len(addresses),
            sockets=(ctypes.c_int * len(sockets))(*(entry.fileno() for entry in sockets)),
            socket_count=len(sockets),
            mtu=check_unsigned("mtu", mtu, 16),
            is_metered=is_metered,
        )
        link_id = ctypes.c_uint8()
        library.roamlink_add_link(self._handle, options, link_id)
        return link_id.value

    def remove_link(self, link_id: int) -> None:
        library.roamlink_remove_link(self._handle, check_unsigned("link_id", link_id, 8))

    def add_peer_candidate(self, peer: str, address: str) -> None:
        """Add an "IP:PORT" at which `peer` may be reachable."""
        library.roamlink_add_peer_candidate(self._handle, encode_text(peer), encode_text(address))

    def set_time_reference(self, unix_time_s: float, max_error_s: float) -> None:
        """State that UTC is now within `max_error_s` of `unix_time_s`, as from a GNSS receiver.

        Repeat it about once per second. Between two devices with a reference, the deadline is exact
        on any route.
        """
        library.roamlink_set_time_reference(
            self._handle,
            _native.to_microseconds("unix_time_s", unix_time_s),
            _native.to_microseconds("max_error_s", max_error_s),
        )

    def _create_id(self, function: Callable[..., object], *arguments: object) -> int:
        result = ctypes.c_uint64()
        function(self._handle, *arguments, result)
        return result.value
