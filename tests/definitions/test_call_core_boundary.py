"""Only a call core and its unit tests may include the core's headers."""

import re
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2]
CORE_INCLUDE = re.compile(r'^#include ["<](?:[^">]*/)?(call_core_\w+)/', re.MULTILINE)


def test_finds_only_includes_of_a_core():
    source = '#include "call_core/channel.h"\n#include "../call_core_v1/path/lease.h"\n'
    assert CORE_INCLUDE.findall(source) == ["call_core_v1"]


def test_no_other_module_includes_a_core():
    assert [
        (str(path), core)
        for name in ("include", "src", "apps", "sim", "bench", "fuzz", "tests")
        for path in (SOURCE_DIRECTORY / name).rglob("*")
        if path.suffix in (".h", ".cc")
        for core in CORE_INCLUDE.findall(path.read_text())
        if core not in path.relative_to(SOURCE_DIRECTORY).parts
    ] == []
