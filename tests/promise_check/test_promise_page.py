"""docs/promises.md names exactly the checks that exist, and only tests that exist."""

import re
from pathlib import Path

REPOSITORY = Path(__file__).parents[2]


def test_page_names_every_check():
    page = (REPOSITORY / "docs" / "promises.md").read_text()
    planted_bugs = Path(__file__).with_name("test_promise_checker.py").read_text()
    assert set(re.findall(r"`(p\d\.\w+)`", page)) == set(re.findall(r'"(p\d\.\w+)":', planted_bugs))


def test_page_names_only_existing_tests():
    page = (REPOSITORY / "docs" / "promises.md").read_text()
    names = set()
    for path in (REPOSITORY / "tests").rglob("*_test.cc"):
        for suite, case in re.findall(r"^TEST\w*\((\w+),\s*(\w+)", path.read_text(), re.MULTILINE):
            names |= {suite, f"{suite}.{case}"}
    for path in (REPOSITORY / "tests").rglob("test_*.py"):
        names.update(re.findall(r"^def (test_\w+)", path.read_text(), re.MULTILINE))
    assert set(re.findall(r"`(test_\w+|\w+Test(?:\.\w+)?)`", page)) - names == set()
