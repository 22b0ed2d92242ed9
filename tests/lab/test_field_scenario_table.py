"""Every test that docs/field-scenarios.md or docs/promises.md names exists."""

import re
from pathlib import Path

import pytest

REPOSITORY = Path(__file__).parents[2]


@pytest.mark.parametrize("page_name", ["field-scenarios.md", "promises.md"])
def test_named_tests_exist(page_name):
    page = (REPOSITORY / "docs" / page_name).read_text()
    named_tests = set(re.findall(r"`(test_\w+|\w+Test\.\w+)`", page))
    existing_tests = set()
    for path in (REPOSITORY / "tests").rglob("*.py"):
        existing_tests.update(re.findall(r"def (test_\w+)", path.read_text()))
    for path in (REPOSITORY / "tests").rglob("*.cc"):
        names = re.findall(r"TEST\w*\((\w+),\s+(\w+)\)", path.read_text())
        existing_tests.update(map(".".join, names))
    assert named_tests
    assert named_tests - existing_tests == set()
