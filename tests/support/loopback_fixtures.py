"""Fixtures for tests on the loopback interface. tests/conftest.py loads them."""

import pytest

from lab.loopback import LoopbackPool


@pytest.fixture
def stopped_pool(tmp_path):
    with LoopbackPool(tmp_path) as pool:
        yield pool


@pytest.fixture
def loopback_pool(stopped_pool):
    stopped_pool.start_servers()
    return stopped_pool


@pytest.fixture
def alice(loopback_pool):
    return loopback_pool.add_device("alice")


@pytest.fixture
def bob(loopback_pool):
    return loopback_pool.add_device("bob")


@pytest.fixture
def carol(loopback_pool):
    return loopback_pool.add_device("carol")
