"""A restored fleet directory learns every revoked key, and every registered name, from the pool."""

import json
import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest


@pytest.fixture
def run_current(loopback_pool, run_roamlink):
    def run(*arguments):
        return run_roamlink(*arguments, "--json", f"--fleet-dir={loopback_pool.fleet_directory}")

    return run


@pytest.fixture
def run_restored(loopback_pool, run_roamlink, tmp_path):
    ignored = shutil.ignore_patterns("data")
    backup = shutil.copytree(loopback_pool.fleet_directory, tmp_path / "backup", ignore=ignored)
    return lambda *arguments: run_roamlink(*arguments, "--json", f"--fleet-dir={backup}")


def list_revoked_names(run_command):
    rows = map(json.loads, run_command("fleet", "list").stdout.splitlines())
    return {row["name"] for row in rows if row["revoked"]}


def test_concurrent_revocations_succeed_and_leave_tombstones(run_current, run_restored):
    names = [f"p{index}" for index in range(30)]
    run_current("fleet", "enroll", *names)
    with ThreadPoolExecutor(2) as executor:
        list(executor.map(lambda name: run_current("fleet", "revoke", name), names))
    run_restored("pool", "sync")
    assert list_revoked_names(run_restored) == set(names)


@pytest.mark.parametrize("command", ["pool status", "fleet enroll dave", "pool finish"])
def test_every_command_that_delivers_a_revocation_stores_it(run_current, run_restored, command):
    run_current("fleet", "enroll", "carol")
    run_current("fleet", "revoke", "--no-publish", "carol")
    run_current(*command.split())
    run_restored("pool", "sync")
    assert list_revoked_names(run_restored) == {"carol"}


def test_revocation_stays_unverified_without_a_majority_of_the_new_homes(
    loopback_pool, run_current, run_roamlink
):
    directory = loopback_pool.fleet_directory
    run_current("fleet", "enroll", "carol")
    loopback_pool.servers[1].kill()
    removal = ("pool", "remove", "server2", "--timeout=1", f"--fleet-dir={directory}")
    run_roamlink(*removal, expected_status=1)
    run_current("fleet", "revoke", "carol")
    assert b"carol" in (directory / "unverified-revocations").read_bytes()
