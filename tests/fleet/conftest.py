"""Fixtures for the tests of `roamlink fleet`."""

import pytest


@pytest.fixture
def fleet_directory(tmp_path, run_roamlink):
    """A fleet with one server, which is not running, and no devices."""
    path = tmp_path / "fleet"
    run_roamlink("fleet", "init", "--fleet-dir", path, "--server", "a=127.0.0.1:7400")
    return path


@pytest.fixture
def run_fleet(fleet_directory, run_roamlink):
    def run(subcommand, *arguments, **options):
        arguments = ("fleet", subcommand, "--fleet-dir", fleet_directory, *arguments)
        return run_roamlink(*arguments, **options)

    return run
