"""Fixtures for the tests of `roamlink fleet`."""

import socket

import pytest


@pytest.fixture
def fleet_directory(tmp_path, run_roamlink):
    """A fleet with one server, which is not running, and no devices."""
    path = tmp_path / "fleet"
    # The test owns the replication port, to which commands send their queries.
    with socket.socket(type=socket.SOCK_DGRAM) as replication_socket:
        replication_socket.bind(("127.0.0.1", 0))
        base_port = replication_socket.getsockname()[1] - 2
        run_roamlink("fleet", "init", "--fleet-dir", path, f"--server=a=127.0.0.1:{base_port}")
        yield path


@pytest.fixture
def run_fleet(fleet_directory, run_roamlink):
    def run(subcommand, *arguments, **options):
        arguments = ("fleet", subcommand, "--fleet-dir", fleet_directory, *arguments)
        return run_roamlink(*arguments, **options)

    return run
