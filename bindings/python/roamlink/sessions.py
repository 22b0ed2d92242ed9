"""Handles of calls and transfers. They are thread-safe, and keep their Endpoint alive."""

import ctypes
import time
from dataclasses import dataclass, field

from roamlink import _native
from roamlink._native import check_unsigned, library, to_microseconds


@dataclass(frozen=True)
class Frame:
    sequence: int
    """Counts the peer's frames from 0. A skipped value is a lost frame."""
    age_s: float
    payload: bytes
    is_fallback: bool = False
    """`payload` is the sender's `fallback_payload`."""
    speaker: str = ""
    """The member that sent the frame of a group call."""
    deadline_s: float = 0
    """The call's deadline, which either end may have changed."""
    ends_talkspurt: bool = False
    """A pause follows, which is no loss."""


@dataclass(frozen=True)
class Member:
    name: str
    state: str
    """One of "connecting", "connected", "held", "disconnected" and "left"."""
    reason: str
    """Why the member is disconnected or has left, else empty."""
    can_hear: bool


@dataclass(frozen=True)
class CallStats:
    submitted_frame_count: int
    unsent_frame_count: int
    redundant_copy_count: int
    delivered_frame_count: int
    missed_frame_count: int
    late_copy_count: int
    refused_frame_count: int
    peer_on_time_frame_count: int


@dataclass(frozen=True)
class Call:
    _handle: ctypes.c_void_p = field(repr=False)
    id: int

    def send_frame(
        self,
        payload: bytes,
        *,
        age_s: float = 0,
        ends_talkspurt: bool = False,
        fallback_payload: bytes = b"",
    ) -> None:
        """Submit up to `MAX_FRAME_SIZE` bytes. Never waits.

        `age_s` counts against the deadline. `fallback_payload` is a second, smaller encoding of the
        frame, which copies on other paths carry.
        """
        options = _native.create_struct(
            _native.FrameOptions,
            age_us=to_microseconds("age_s", age_s),
            fallback_payload=fallback_payload,
            fallback_size=len(fallback_payload),
            ends_talkspurt=ends_talkspurt,
        )
        library.roamlink_send_frame_with_options(
            self._handle, self.id, payload, len(payload), options
        )

    def get_target_bitrate(self) -> int:
        """Return the bitrate, in bit/s, for the next frame; 0 if the call has no range."""
        bitrate = ctypes.c_uint32()
        library.roamlink_get_target_bitrate(self._handle, self.id, bitrate)
        return bitrate.value

    def receive_frame(self, timeout_s: float | None = 0) -> Frame | None:
        """Return the next frame, or None after `timeout_s` or once the call has ended."""
        frame = _native.create_struct(_native.Frame)

        def take_timely_frame(timeout_us: int) -> bool:
            while library.roamlink_receive_frame(self._handle, self.id, timeout_us, frame):
                # The call may have waited for the GIL since it took the frame.
                now_us = time.monotonic_ns() // 1000
                if now_us <= frame.expiry_time_us:
                    frame.age_us += now_us - frame.receive_time_us
                    return True
                timeout_us = 0
            return False

        try:
            has_frame = _native.wait_in_slices(take_timely_frame, timeout_s)
        except _native.RoamlinkError as error:
            if error.status != _native.Status.CLOSED:
                raise
            return None
        if not has_frame:
            return None
        payload = ctypes.string_at(frame.payload, frame.size)
        return _native.convert_struct(frame, Frame, payload=payload)

    def set_deadline(self, deadline_s: float) -> None:
        deadline_us = to_microseconds("deadline_s", deadline_s)
        library.roamlink_set_call_deadline(self._handle, self.id, deadline_us)

    def get_stats(self) -> CallStats:
        stats = _native.create_struct(_native.CallStats)
        library.roamlink_get_call_stats(self._handle, self.id, stats)
        return _native.convert_struct(stats, CallStats)

    def close(self) -> None:
        """End the call."""
        library.roamlink_close_call(self._handle, self.id)

    def decline(self) -> None:
        """End an incoming call with the reason "declined" at both ends."""
        library.roamlink_decline_call(self._handle, self.id)

    def reject_format(self) -> None:
        """End the call with "unsupported_format" at both ends. Declines a group call."""
        library.roamlink_reject_call_format(self._handle, self.id)


class GroupCall(Call):
    """A call among up to 64 devices. The member list of its owner applies to all."""

    def add_member(self, peer: str) -> None:
        library.roamlink_add_member(self._handle, self.id, _native.encode_text(peer))

    def remove_member(self, peer: str) -> None:
        """`peer` can decrypt no later frame of this device."""
        library.roamlink_remove_member(self._handle, self.id, _native.encode_text(peer))

    def list_members(self) -> list[Member]:
        """Return the other members."""
        return _native.collect_records(
            lambda *visitor: library.roamlink_list_members(self._handle, self.id, *visitor),
            _native.Member,
            Member,
        )


@dataclass(frozen=True)
class Transfer:
    _handle: ctypes.c_void_p = field(repr=False)
    id: int

    def cancel(self) -> None:
        """End the transfer and delete its partial data."""
        library.roamlink_cancel_transfer(self._handle, self.id)

    def confirm(self) -> None:
        """Record that the completion, the received file or the end of the stream was handled."""
        library.roamlink_confirm_transfer(self._handle, self.id)

    def write_stream(self, offset: int, data: bytes) -> int:
        """Append a prefix of `data` and return its size. After 0, wait for `StreamWritable`."""
        size = ctypes.c_size_t()
        check_unsigned("offset", offset, 64)
        library.roamlink_write_stream(self._handle, self.id, offset, data, len(data), size)
        return size.value

    def finish_stream(self) -> None:
        library.roamlink_finish_stream(self._handle, self.id)

    def read_stream(self, offset: int, max_size: int) -> None:
        """Request bytes of an incoming stream. One `StreamData` follows."""
        check_unsigned("offset", offset, 64)
        check_unsigned("max_size", max_size, 32)
        library.roamlink_read_stream(self._handle, self.id, offset, max_size)
