"""docs/promises.md names exactly the checks that exist."""

import re
from pathlib import Path

REPOSITORY = Path(__file__).parents[2]


def test_page_names_every_check():
    page = (REPOSITORY / "docs" / "promises.md").read_text()
    planted_bugs = Path(__file__).with_name("test_promise_checker.py").read_text()
    assert set(re.findall(r"`(p\d\.\w+)`", page)) == set(re.findall(r'"(p\d\.\w+)":', planted_bugs))
