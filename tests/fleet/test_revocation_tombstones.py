"""A restored fleet directory learns every revoked key, and every registered name, from the pool."""

import json
import shutil
import socket
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest

from lab import wait_until
from lab.loopback import SERVER_PORT_COUNT, find_free_ports
from lab.sandbox import find_program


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


@contextmanager
def preserve_verification_state(fleet_directory):
    """Restores the files that an earlier release does not update during a rollback."""
    files = {path: path.read_bytes() for path in fleet_directory.glob("*revocation*")}
    yield
    for path, contents in files.items():
        path.write_bytes(contents)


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
    run_current("fleet", "revoke", "carol", expected_status=1)
    assert b"carol" in (directory / "unverified-revocations").read_bytes()


def test_publication_stores_a_revocation_of_an_earlier_release(
    loopback_pool, run_current, run_restored
):
    run_current("fleet", "enroll", "carol")
    with preserve_verification_state(loopback_pool.fleet_directory):
        run_current("fleet", "revoke", "--no-publish", "carol")
    run_current("pool", "publish")
    run_restored("pool", "sync")
    assert list_revoked_names(run_restored) == {"carol"}


@pytest.mark.parametrize("options", [[], ["--no-publish"]], ids=["published", "unpublished"])
def test_publication_stores_replacement_of_revoked_phone_by_an_earlier_release(
    loopback_pool, run_current, run_restored, options
):
    run_current("fleet", "enroll", "carol")
    run_current("fleet", "revoke", *options, "carol")
    with preserve_verification_state(loopback_pool.fleet_directory):
        run_current("fleet", "enroll", "--replace", "--no-publish", "carol")
    run_current("pool", "publish")
    run_restored("pool", "sync")
    restored, current = (
        json.loads(run("fleet", "list").stdout) for run in (run_restored, run_current)
    )
    assert (restored["serial"], restored["revoked"]) == (current["serial"], False)


def test_publication_reports_and_stores_valid_phone_without_a_device_directory(
    loopback_pool, run_current, run_restored
):
    run_current("fleet", "enroll", "carol")
    run_current("fleet", "revoke", "--no-publish", "carol")
    with preserve_verification_state(loopback_pool.fleet_directory):
        run_current("fleet", "enroll", "--replace", "--no-publish", "carol")
    shutil.rmtree(loopback_pool.fleet_directory / "devices/carol")
    assert "another phone of carol" in run_current("pool", "publish", expected_status=1).stderr
    run_restored("pool", "sync")
    assert not json.loads(run_restored("fleet", "list").stdout)["revoked"]


def rebuild_pool(pool, run_command, *removal_options):
    """Replaces all servers with an empty one, and returns its address."""
    while pool.servers:
        pool.servers.pop().kill()
    address = f"127.0.0.1:{find_free_ports(SERVER_PORT_COUNT)}"
    created = json.loads(run_command("pool", "add", "--no-wait", f"new={address}").stdout)
    options = ("--json", "--state-dir", created["state_dir"])
    pool.servers.append(pool.start_process(find_program("roamlink-server"), *options))
    pool.servers[0].wait_for_event("ready")
    run_command("pool", "remove", "--lost", *removal_options, "server0", "server1", "server2")
    return address


@pytest.mark.parametrize("is_rebuilt", [False, True], ids=["erased", "rebuilt"])
def test_pool_that_lost_all_disks_gets_the_replacements_again(
    loopback_pool, run_current, run_restored, is_rebuilt
):
    run_current("fleet", "enroll", "carol")
    run_current("fleet", "enroll", "--replace", "carol")
    options = []
    if is_rebuilt:
        options = [f"--server={rebuild_pool(loopback_pool, run_current)}"]
    else:
        while loopback_pool.servers:
            loopback_pool.servers.pop().terminate()
        for path in list(loopback_pool.fleet_directory.glob("servers/*/data")):
            shutil.rmtree(path)
        loopback_pool.start_servers()
        wait_until(
            lambda: run_current("pool", "status").stdout.count(':"up"') == 3, "the recovery", 60
        )
        run_current("pool", "publish")
    run_restored("pool", "sync", *options)
    assert run_restored("fleet", "list").stdout == run_current("fleet", "list").stdout


def test_removal_that_stopped_after_its_final_map_has_stored_the_replacements(
    loopback_pool, run_current, run_restored
):
    run_current("fleet", "enroll", "carol")
    run_current("fleet", "enroll", "--replace", "carol")
    address = rebuild_pool(loopback_pool, run_current, "--no-wait")
    # The command fails at this path, directly after it has committed the final map.
    path = loopback_pool.fleet_directory / "servers/new/pool-map"
    path.unlink()
    path.mkdir()
    result = run_current("pool", "finish", expected_status=1)
    assert "is committed" in result.stdout + result.stderr
    path.rmdir()
    run_current("pool", "finish")
    run_restored("pool", "sync", f"--server={address}")
    assert run_restored("fleet", "list").stdout == run_current("fleet", "list").stdout


def test_phone_uses_copied_map_of_a_second_rebuild_from_one_backup(
    loopback_pool, alice, run_current, run_restored, tmp_path
):
    rebuild_pool(loopback_pool, run_current)
    run_current("fleet", "enroll", "carol")
    run_current("fleet", "revoke", "carol")
    shutil.copy(
        loopback_pool.fleet_directory / "pool-map", alice.state_directory / "newest-pool-map"
    )
    rebuild_pool(loopback_pool, run_restored)
    shutil.copy(tmp_path / "backup/pool-map", alice.state_directory)
    assert alice.start_up().get_events("registered")


def test_phone_uses_copied_map_of_a_pool_rebuilt_from_an_outdated_backup(
    loopback_pool, alice, run_current, run_restored, tmp_path
):
    run_current("fleet", "enroll", "carol")
    for _ in range(5):
        run_current("fleet", "enroll", "--replace", "carol")
    shutil.copy(
        loopback_pool.fleet_directory / "pool-map", alice.state_directory / "newest-pool-map"
    )
    rebuild_pool(loopback_pool, run_restored)
    shutil.copy(tmp_path / "backup/pool-map", alice.state_directory)
    assert alice.start_up().get_events("registered")
