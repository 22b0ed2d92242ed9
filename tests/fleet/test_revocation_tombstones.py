"""A restored fleet directory learns every revoked key, and every registered name, from the pool."""

import json
import shutil
import socket
from concurrent.futures import ThreadPoolExecutor

import pytest


@pytest.fixture
def run_current(loopback_pool, run_roamlink):
    def run(*arguments, **options):
        directory = loopback_pool.fleet_directory
        return run_roamlink(*arguments, "--json", f"--fleet-dir={directory}", **options)

    return run


@pytest.fixture
def run_restored(loopback_pool, run_roamlink, tmp_path):
    ignored = shutil.ignore_patterns("data")
    backup = shutil.copytree(loopback_pool.fleet_directory, tmp_path / "backup", ignore=ignored)

    def run(*arguments, **options):
        return run_roamlink(*arguments, "--json", f"--fleet-dir={backup}", **options)

    return run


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


@pytest.mark.parametrize(
    ("command", "expected_status"),
    [
        ("pool status", 0),
        ("fleet enroll dave", 0),
        ("pool finish", 0),
        ("pool add --no-wait new=127.0.0.1:{port}", 0),
        ("pool remove --no-wait server2", 0),
        ("fleet enroll carol", 1),
        ("fleet enroll --replace nobody", 1),
        ("fleet revoke nobody", 1),
        ("pool add --timeout=0 new=127.0.0.1:{port}", 1),
        ("pool remove nobody", 1),
    ],
)
def test_every_command_that_delivers_a_revocation_stores_it(
    run_current, run_restored, command, expected_status
):
    run_current("fleet", "enroll", "carol")
    run_current("fleet", "revoke", "--no-publish", "carol")
    # The test owns the replication port of the added server, which never confirms a map.
    with socket.socket(type=socket.SOCK_DGRAM) as replication_socket:
        replication_socket.bind(("127.0.0.1", 0))
        arguments = command.format(port=replication_socket.getsockname()[1] - 2).split()
        run_current(*arguments, expected_status=expected_status)
        run_restored("pool", "sync", expected_status=int("add" in arguments))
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


def test_publication_stores_a_revocation_of_an_earlier_release(
    loopback_pool, run_current, run_restored
):
    run_current("fleet", "enroll", "carol")
    files = {path: path.read_bytes() for path in loopback_pool.fleet_directory.glob("*revocation*")}
    run_current("fleet", "revoke", "--no-publish", "carol")
    for path, contents in files.items():  # After a rollback, these stay unchanged.
        path.write_bytes(contents)
    run_current("pool", "publish")
    run_restored("pool", "sync")
    assert list_revoked_names(run_restored) == {"carol"}
