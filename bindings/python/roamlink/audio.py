"""Samples in and out of calls, through the optional libroamlink_audio_c.so.0. See docs/audio.md."""

import array
import ctypes
import os
import weakref
from ctypes import POINTER, c_bool, c_char_p, c_size_t, c_uint32, c_uint64, c_void_p
from dataclasses import dataclass
from typing import Any, TypedDict

from roamlink import _native
from roamlink.endpoint import Endpoint
from roamlink.sessions import Call

SAMPLE_SIZE = 2
"""Samples are mono, of 16 bits, in the host's byte order."""


class CallOptions(TypedDict):
    label: str
    min_bitrate: int
    max_bitrate: int


CALL_OPTIONS = CallOptions(label="opus", min_bitrate=8_000, max_bitrate=32_000)
"""The arguments of `open_call` and `open_group_call` that `roamlink call` uses for audio."""

_Options = _native.define_struct(
    "roamlink_audio_options", struct_size=c_size_t, sample_rate=c_uint32
)
_Speaker = _native.define_struct("roamlink_speaker", call=c_uint64, name=c_char_p)
_PARAMETERS_AFTER_HANDLE: dict[str, list[Any]] = {
    "create_audio_session": [POINTER(_Options), POINTER(c_void_p)],
    "add_audio_call": [c_uint64, c_bool],
    "remove_audio_call": [c_uint64],
    "write_samples": [c_char_p, c_size_t],
    "end_talkspurt": [],
    "read_samples": [c_char_p, c_size_t],
    "list_speakers": [_native.Visitor, ctypes.py_object],
}


def _load_library() -> ctypes.CDLL:
    directory = os.path.dirname(_native.LIBRARY_PATH)  # noqa: PTH120 - may be empty
    loaded = ctypes.CDLL(os.path.join(directory, "libroamlink_audio_c.so.0"))  # noqa: PTH118
    for name, parameter_types in _PARAMETERS_AFTER_HANDLE.items():
        function = getattr(loaded, f"roamlink_{name}")
        function.argtypes = [c_void_p, *parameter_types]
        function.errcheck = _native.check_status
    loaded.roamlink_free_audio_session.argtypes = [c_void_p]
    loaded.roamlink_free_audio_session.restype = None
    return loaded


_library = _load_library()


@dataclass(frozen=True)
class Speaker:
    call: int
    name: str
    """The member of a group call, else empty."""


def _free_session(address: int | None, _endpoint: Endpoint, process_id: int) -> None:
    """`_endpoint` must outlive the session. A child of `fork` lacks the session's threads."""
    if os.getpid() == process_id:
        _library.roamlink_free_audio_session(address)


class AudioSession:
    """One microphone and one loudspeaker for any number of calls of `endpoint`.

    Thread-safe. It takes the frames of its calls until they end or it is garbage-collected.
    """

    def __init__(self, endpoint: Endpoint, *, sample_rate: int = 48_000) -> None:
        """`sample_rate` is from 8,000 to 192,000 Hz."""
        options = _native.create_struct(
            _Options, sample_rate=_native.check_unsigned("sample_rate", sample_rate, 32)
        )
        self._sample_rate = sample_rate or 48_000
        self._endpoint_handle = endpoint._handle
        self._handle = c_void_p()
        _library.roamlink_create_audio_session(self._endpoint_handle, options, self._handle)
        arguments = self._handle.value, endpoint, os.getpid()
        # At exit, daemon threads may still use the handle.
        weakref.finalize(self._handle, _free_session, *arguments).atexit = False

    def add_call(self, call: Call, *, is_listen_only: bool = False) -> None:
        """Play `call` until it ends, and send to it. Ignore its `FrameReady` from now on.

        Adding a call again only changes `is_listen_only`.
        """
        _library.roamlink_add_audio_call(self._handle, self._get_id(call), is_listen_only)

    def remove_call(self, call: Call) -> None:
        """Stop playing `call` and sending to it. It stays open."""
        _library.roamlink_remove_audio_call(self._handle, self._get_id(call))

    def write_samples(self, samples: "bytes | bytearray | memoryview | array.array[int]") -> None:
        """Send samples that were just captured: bytes, or a buffer of 16-bit integers.

        Up to 100 ms never wait. More are a recording, which is sent in real time.
        """
        view = memoryview(samples)
        is_mono = view.ndim == 1 or view.shape == (len(view), 1)
        if view.format not in ("B", "h", "<h") or not is_mono or view.nbytes % SAMPLE_SIZE:
            raise ValueError(
                "samples must be mono 16-bit integers or their bytes, got "
                f"{view.nbytes} bytes of format {view.format!r} and shape {view.shape}"
            )
        data = view.tobytes()
        # Each part of a recording exceeds 100 ms, and Python handles signals between the parts.
        part_size = SAMPLE_SIZE * round(self._sample_rate * _native.MAX_WAIT_S)
        starts = range(0, max(len(data) - part_size, 1), part_size)
        for start, end in zip(starts, [*starts[1:], len(data)], strict=True):
            sample_count = (end - start) // SAMPLE_SIZE
            _library.roamlink_write_samples(self._handle, data[start:end], sample_count)

    def end_talkspurt(self) -> None:
        """Send the remaining samples and mark the end. Blocks for up to 40 ms."""
        _library.roamlink_end_talkspurt(self._handle)

    def read_samples(self, sample_count: int) -> bytes:
        """Return the mix of all speakers, or silence. Call it at the pace of the sound device."""
        _native.check_unsigned("sample_count", sample_count, 24)
        samples = ctypes.create_string_buffer(sample_count * SAMPLE_SIZE)
        _library.roamlink_read_samples(self._handle, samples, sample_count)
        return samples.raw

    def list_speakers(self) -> list[Speaker]:
        """Return the speakers whose audio waits for `read_samples`."""
        return _native.collect_records(
            lambda *visitor: _library.roamlink_list_speakers(self._handle, *visitor),
            _Speaker,
            Speaker,
        )

    def _get_id(self, call: Call) -> int:
        if call._handle is not self._endpoint_handle:
            raise ValueError(f"call {call.id} belongs to another Endpoint than this session")
        return call.id
