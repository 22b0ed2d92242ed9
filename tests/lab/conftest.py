"""Fixtures for tests in the network namespace lab. See docs/lab.md."""

import pytest

from lab import Fleet, Lab

pytest.register_assert_rewrite("call_checks")


@pytest.fixture
def lab(tmp_path):
    with Lab(tmp_path) as lab:
        yield lab


@pytest.fixture
def fleet(lab):
    """A fleet with three running servers and no phones."""
    fleet = Fleet(lab)
    fleet.start_servers()
    return fleet
