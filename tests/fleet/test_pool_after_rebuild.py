"""`pool sync` keeps the fleet directory's own change of servers when former servers answer."""

import json
import shutil

import pytest

from lab.loopback import SERVER_PORT_COUNT, find_free_ports
from lab.sandbox import find_program


@pytest.fixture
def run_operator(run_roamlink):
    def run_command(directory, *arguments, **options):
        result = run_roamlink(*arguments, "--json", f"--fleet-dir={directory}", **options)
        return result.stdout + (result.stderr if result.returncode != 0 else "")

    return run_command


def copy_fleet_directory(pool, name):
    ignored = shutil.ignore_patterns("data")
    return shutil.copytree(pool.fleet_directory, pool.directory / name, ignore=ignored)


def add_server(pool, run_operator, directory, name):
    spec = f"{name}=127.0.0.1:{find_free_ports(SERVER_PORT_COUNT)}"
    created = json.loads(run_operator(directory, "pool", "add", "--no-wait", spec))
    options = ("--json", "--state-dir", created["state_dir"])
    server = pool.start_process(find_program("roamlink-server"), *options)
    server.wait_for_event("ready")
    return server


def rebuild_pool(pool, run_operator, directory):
    """Replaces all servers with an empty one."""
    while pool.servers:
        pool.servers.pop().kill()
    add_server(pool, run_operator, directory, "rebuilt")
    run_operator(directory, "pool", "remove", "--lost", "server0", "server1", "server2")


def list_servers(run_operator, directory):
    status = json.loads(run_operator(directory, "pool", "status"))
    return {server["name"]: server["address"] for server in status["servers"]}


@pytest.mark.parametrize("has_later_server", [False, True])
def test_sync_imports_the_revocation_of_a_former_server(
    loopback_pool, bob, run_operator, has_later_server
):
    directory = loopback_pool.fleet_directory
    backup = copy_fleet_directory(loopback_pool, "backup")
    run_operator(directory, "fleet", "revoke", "bob")
    if has_later_server:
        loopback_pool.servers.append(add_server(loopback_pool, run_operator, directory, "later"))
        run_operator(directory, "pool", "finish")
    former_address = list_servers(run_operator, directory)["server0"]
    rebuild_pool(loopback_pool, run_operator, backup)
    loopback_pool.start_servers()
    run_operator(backup, "pool", "sync", f"--server={former_address}")
    assert json.loads(run_operator(backup, "fleet", "list"))["revoked"]
    assert list(list_servers(run_operator, backup)) == ["rebuilt"]


def test_sync_keeps_a_change_that_the_answering_servers_missed(loopback_pool, bob, run_operator):
    backup = copy_fleet_directory(loopback_pool, "backup")
    run_operator(loopback_pool.fleet_directory, "fleet", "revoke", "bob")
    while loopback_pool.servers:
        loopback_pool.servers.pop().terminate()
    add_server(loopback_pool, run_operator, backup, "added").terminate()
    loopback_pool.start_servers()
    assert "not confirmed by added" in run_operator(backup, "pool", "sync", expected_status=1)
    assert json.loads(run_operator(backup, "fleet", "list"))["revoked"]
    assert b"added" in (backup / "pool-map").read_bytes()


def test_sync_does_not_undo_a_change_whose_servers_are_unreachable(loopback_pool, run_operator):
    directory = loopback_pool.fleet_directory
    backup = copy_fleet_directory(loopback_pool, "backup")
    for server in loopback_pool.servers[:2]:
        server.terminate()
    run_operator(directory, "pool", "remove", "--no-wait", "server0")
    loopback_pool.servers[2].terminate()
    run_operator(backup, "pool", "remove", "--no-wait", "server1")
    options = ("--json", "--state-dir", directory / "servers/server2")
    loopback_pool.start_process(find_program("roamlink-server"), *options).wait_for_event("ready")

    pool_map = (backup / "pool-map").read_bytes()
    output = run_operator(backup, "pool", "sync", expected_status=1)
    assert "only 1 of its 3 servers answered" in output
    assert (backup / "pool-map").read_bytes() == pool_map
