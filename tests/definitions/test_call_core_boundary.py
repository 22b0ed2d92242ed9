"""Only the call core and its unit tests may include the core's internal headers."""

import re
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2]
INTERNAL_INCLUDE = re.compile(
    r'^#include ["<](?:[^">]*/)?call_core/internal/(\S+)[">]', re.MULTILINE
)


def test_finds_only_includes_of_internal_headers():
    source = '#include "call_core/channel.h"\n#include "../call_core/internal/path.h"\n'
    assert INTERNAL_INCLUDE.findall(source) == ["path.h"]


def test_no_other_module_includes_an_internal_header():
    assert [
        (str(path), header)
        for name in ("include", "src", "apps", "sim", "bench", "fuzz", "tests")
        for path in (SOURCE_DIRECTORY / name).rglob("*")
        if path.suffix in (".h", ".cc")
        and "call_core" not in path.relative_to(SOURCE_DIRECTORY).parts
        for header in INTERNAL_INCLUDE.findall(path.read_text())
    ] == []
