"""The shared library's exports, and the agreement of the Python declarations with the header."""

import ctypes
import os
import re
import subprocess
from pathlib import Path

from roamlink import _native, events

INCLUDE_DIRECTORY = Path(__file__).resolve().parents[2] / "include"
HEADER = (INCLUDE_DIRECTORY / "roamlink" / "roamlink.h").read_text()
FUNCTION_NAMES = set(re.findall(r"^\w.* (roamlink_\w+)\(", HEADER, re.MULTILINE))
STRUCTS = [
    value
    for value in vars(_native).values()
    if isinstance(value, type) and issubclass(value, ctypes.Structure)
]


def run_tool(*arguments):
    return subprocess.check_output([*arguments, os.environ["ROAMLINK_LIBRARY"]], text=True)


def test_library_exports_exactly_the_header():
    symbols = run_tool("nm", "--dynamic", "--defined-only", "--format=just-symbols").split()
    assert {symbol.partition("@")[0] for symbol in symbols} - {"ROAMLINK_0"} == FUNCTION_NAMES


def test_library_needs_no_codec_storage_engine_or_logger():
    dependencies = re.findall(r"NEEDED +(\S+)", run_tool("objdump", "--private-headers"))
    assert any("sodium" in name for name in dependencies)
    assert not re.search("opus|sndfile|asound|lmdb|rocksdb|spdlog", " ".join(dependencies))


def test_python_declarations_match_the_header():
    assert {struct.__name__ for struct in STRUCTS} == set(re.findall(r"struct (\w+) {", HEADER))
    conditions = [f"ROAMLINK_{status.name} == {status.value}" for status in _native.Status]
    for number, event_type in events.EVENT_TYPES.items():
        suffix = re.sub("([A-Z])", r"_\1", event_type.__name__).upper()
        conditions.append(f"ROAMLINK_EVENT{suffix} == {number}")
    for struct in STRUCTS:
        name = struct.__name__
        conditions.append(f"sizeof({name}) == {ctypes.sizeof(struct)}")
        for member, _ in struct._fields_:
            field = getattr(struct, member)
            conditions.append(f"offsetof({name}, {member}) == {field.offset}")
            conditions.append(f"sizeof((({name}*)0)->{member}) == {field.size}")
    source = HEADER + "".join(f'_Static_assert({text}, "{text}");\n' for text in conditions)
    subprocess.run(["cc", "-fsyntax-only", "-xc", "-"], input=source, text=True, check=True)
    assert len(events.EVENT_TYPES) == len(re.findall(r"ROAMLINK_EVENT_\w+ =", HEADER))


def test_null_pointers_are_invalid_arguments(stopped_pool):
    library = ctypes.CDLL(os.environ["ROAMLINK_LIBRARY"])
    library.roamlink_get_last_error.restype = ctypes.c_char_p
    zeros = [ctypes.c_void_p()] * 6
    for name in re.findall(r"^roamlink_status (\w+)\(", HEADER, re.MULTILINE):
        assert getattr(library, name)(*zeros) == _native.Status.INVALID_ARGUMENT, name
        assert library.roamlink_get_last_error() == b"endpoint is null"

    options, handle = _native.EndpointOptions(), ctypes.c_void_p()
    arguments = ctypes.byref(options), ctypes.byref(handle)
    assert library.roamlink_open_endpoint(*arguments) == _native.Status.INVALID_ARGUMENT
    assert b"struct_size" in library.roamlink_get_last_error()

    # The first version of the struct ends here, so the invalid count after it is not read.
    options.struct_size = _native.EndpointOptions.allowed_senders.offset
    options.allowed_sender_count = 1
    options.state_directory = bytes(stopped_pool.add_device("alice").state_directory)
    assert library.roamlink_open_endpoint(*arguments) == _native.Status.OK
    for name in re.findall(r"^roamlink_status (\w+)\(roamlink_endpoint\* endpoint,", HEADER, re.M):
        assert getattr(library, name)(handle, *zeros) != _native.Status.INTERNAL_ERROR, name
    library.roamlink_free_endpoint(handle)
