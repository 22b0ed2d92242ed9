"""A pool whose servers were all replaced from an outdated backup of the fleet directory."""

import json
import shutil

import pytest

from lab.loopback import SERVER_PORT_COUNT, find_free_ports
from lab.sandbox import find_program


@pytest.fixture
def run_operator(run_roamlink):
    def run_command(directory, *arguments):
        return run_roamlink(*arguments, "--json", f"--fleet-dir={directory}").stdout

    return run_command


def copy_fleet_directory(pool, name):
    ignored = shutil.ignore_patterns("data")
    return shutil.copytree(pool.fleet_directory, pool.directory / name, ignore=ignored)


def rebuild_pool(pool, run_operator, directory):
    """Replaces all servers with an empty one."""
    while pool.servers:
        pool.servers.pop().kill()
    spec = f"{directory.name}=127.0.0.1:{find_free_ports(SERVER_PORT_COUNT)}"
    created = json.loads(run_operator(directory, "pool", "add", "--no-wait", spec))
    options = ("--json", "--state-dir", created["state_dir"])
    server = pool.start_process(find_program("roamlink-server"), *options)
    server.wait_for_event("ready")
    run_operator(directory, "pool", "remove", "--lost", "server0", "server1", "server2")


@pytest.mark.xfail(reason="fix29-3", strict=False)
def test_sync_imports_the_revocation_of_a_former_server(loopback_pool, bob, run_operator):
    backup = copy_fleet_directory(loopback_pool, "backup")
    run_operator(loopback_pool.fleet_directory, "fleet", "revoke", "bob")
    status = json.loads(run_operator(loopback_pool.fleet_directory, "pool", "status"))
    rebuild_pool(loopback_pool, run_operator, backup)
    loopback_pool.start_servers()
    run_operator(backup, "pool", "sync", f"--server={status['servers'][0]['address']}")
    assert json.loads(run_operator(backup, "fleet", "list"))["revoked"]
