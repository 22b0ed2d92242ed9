"""What servers and `roamlink pool` do with full disks, lost disks and copied state directories."""

import contextlib
import json
import os
import shutil
import socket
import time
import urllib.error
import urllib.request

import pytest

from lab.loopback import SERVER_PORT_COUNT, find_free_ports
from lab.process import wait_until
from lab.sandbox import BUILD_DIRECTORY, find_program


@pytest.fixture
def run_operator(loopback_pool, run_roamlink):
    def run(*arguments, **options):
        return run_roamlink(*arguments, f"--fleet-dir={loopback_pool.fleet_directory}", **options)

    return run


def get_pool_status(run_operator):
    return json.loads(run_operator("pool", "status", "--json").stdout)


def start_server(pool, state_directory, *environment):
    program = find_program("roamlink-server")
    server = pool.start_process(
        "env", *environment, program, "--state-dir", state_directory, "--json"
    )
    server.wait_for_event("ready")
    return server


def test_revocation_that_no_server_stored_is_not_confirmed(loopback_pool, bob, run_operator):
    environment = (
        f"LD_PRELOAD={BUILD_DIRECTORY / 'tests' / 'libfaulty_disk.so'}",
        f"ASAN_OPTIONS={os.environ.get('ASAN_OPTIONS', '')}:verify_asan_link_order=0",
    )
    directories = sorted((loopback_pool.fleet_directory / "servers").iterdir())
    for server, directory in zip(loopback_pool.servers, directories, strict=True):
        server.terminate()
        (directory / "synced").mkdir()
        start_server(loopback_pool, directory, *environment)
    wait_until(lambda: get_pool_status(run_operator)["tolerates_crash"], "the recovery")
    for directory in directories:
        (directory / "disk-full").touch()

    result = run_operator("fleet", "revoke", bob.name, expected_status=1)
    assert "no server has stored it" in result.stderr


def test_server_keeps_its_newest_map_when_its_data_is_lost(
    loopback_pool, bob, run_operator, tmp_path
):
    loopback_pool.servers[0].terminate()
    directory = shutil.copytree(loopback_pool.fleet_directory / "servers/server0", tmp_path / "s")
    server = start_server(loopback_pool, directory)
    run_operator("fleet", "revoke", bob.name)
    for each in (server, *loopback_pool.servers[1:]):
        each.terminate()
    shutil.rmtree(directory / "data")
    assert " epoch=2 " in start_server(loopback_pool, directory).read_stderr()


@pytest.mark.parametrize("arguments", [["lookup", "bob"], ["status"], ["doctor"]], ids=" ".join)
def test_command_on_copy_of_state_directory_keeps_the_record(
    alice, bob, run_roamlink, tmp_path, arguments
):
    copy = shutil.copytree(alice.state_directory, tmp_path / "copy")
    first_version = alice.start_up().get_events("registered")[0]["version"]
    bob.start_up()
    for _ in range(1 if arguments == ["doctor"] else 5):
        run_roamlink(*arguments, f"--state-dir={copy}")
    record = bob.run_command("lookup", "alice").events[-1]
    assert record["version"] // 1_000_000 == first_version // 1_000_000
    assert record["candidates"]


def test_status_and_logs_of_a_pool_that_shrinks_to_two_servers(loopback_pool, run_operator):
    wait_until(lambda: get_pool_status(run_operator)["tolerates_crash"], "the recovery")
    port = find_free_ports(SERVER_PORT_COUNT)
    run_operator("pool", "add", "--no-wait", f"new=127.0.0.1:{port}")
    run_operator("pool", "remove", "--no-wait", "server2")
    assert not get_pool_status(run_operator)["tolerates_crash"]

    run_operator("pool", "remove", "new")
    wait_until(lambda: "small_pool" in loopback_pool.servers[0].read_stderr(), "the warning")
    loopback_pool.servers[1].kill()
    wait_until(
        lambda: get_pool_status(run_operator)["servers"][0]["state"] == "partitioned",
        "the state that /healthz reports",
        30,
    )


def test_finish_fails_while_no_server_has_the_final_map(loopback_pool, bob, run_operator):
    for server in loopback_pool.servers:
        server.terminate()
    run_operator("fleet", "revoke", "--no-publish", bob.name)
    result = run_operator("pool", "finish", "--timeout=1", expected_status=1)
    assert "still waits for server0, server1, server2" in result.stderr


@pytest.fixture
def metrics_address(loopback_pool, run_operator):
    wait_until(lambda: get_pool_status(run_operator)["tolerates_crash"], "the recovery")
    host, port = get_pool_status(run_operator)["servers"][0]["address"].split(":")
    return host, int(port) + 3


def fetch_health(metrics_address):
    try:
        response = urllib.request.urlopen("http://{}:{}/healthz".format(*metrics_address))
    except urllib.error.HTTPError as error:
        response = error
    with response:
        return response.status, response.read()


@pytest.mark.parametrize("options", [[], ["--lost"]], ids=["leaving", "lost"])
def test_removed_server_is_not_healthy(loopback_pool, metrics_address, run_operator, options):
    run_operator("pool", "remove", *options, "server0")
    wait_until(lambda: fetch_health(metrics_address) == (503, b"removed\n"), "the state", 30)
    wait_until(lambda: "event=server_removed" in loopback_pool.servers[0].read_stderr(), "the log")


def test_monitoring_port_closes_a_request_that_never_ends(metrics_address):
    with socket.create_connection(metrics_address) as connection, pytest.raises(ConnectionError):
        for _ in range(1000):
            connection.sendall(b"x" * 100_000)


def test_monitoring_port_closes_slow_requests(metrics_address):
    connections = [socket.create_connection(metrics_address) for _ in range(4)]
    deadline = time.monotonic() + 30
    while connections and time.monotonic() < deadline:
        for connection in list(connections):
            try:
                connection.send(b"x")
            except ConnectionError:
                connection.close()
                connections.remove(connection)
        time.sleep(0.1)
    assert connections == []
    with urllib.request.urlopen("http://{}:{}/healthz".format(*metrics_address)) as response:
        assert response.read() == b"ok\n"


def test_tcp_clients_leave_descriptors_for_the_monitoring_port(loopback_pool, metrics_address):
    host, metrics_port = metrics_address
    loopback_pool.servers[0].terminate()
    directory = loopback_pool.fleet_directory / "servers" / "server0"
    server = loopback_pool.start_process(
        *("prlimit", "--nofile=400", find_program("roamlink-server"), "--relay-threads=1"),
        *("--state-dir", directory, "--json"),
    )
    server.wait_for_event("ready")
    connections = [socket.create_connection((host, metrics_port - 3), 30) for _ in range(250)]
    for connection in connections:
        with connection.dup() as duplicate, contextlib.suppress(ConnectionError):
            duplicate.sendall(duplicate.recv(16))
    descriptor_count = server.get_system_process().num_fds()
    for connection in connections:
        connection.close()
    assert descriptor_count < 390


@pytest.mark.parametrize("command", [["remove", "server0", "server1"], ["finish"]], ids=" ".join)
def test_waiting_command_fails_when_its_change_is_cancelled(loopback_pool, run_operator, command):
    loopback_pool.servers[2].kill()
    run_operator("pool", "remove", "--no-wait", "server0", "server1")
    waiting = loopback_pool.start_process(
        *(find_program("roamlink"), "pool", *command, "--json"),
        f"--fleet-dir={loopback_pool.fleet_directory}",
    )
    waiting.wait_for_event("handoff_waiting")
    assert "Cancelled the removal" in run_operator("pool", "remove", "--lost", "server2").stdout
    assert waiting.wait_for_exit(60) == 1
    assert "cancelled the removal of server0" in waiting.read_stderr()


def test_finish_installs_a_server_directory_that_a_killed_command_left_staged(
    loopback_pool, run_operator
):
    run_operator("pool", "add", "--no-wait", f"new=127.0.0.1:{find_free_ports(SERVER_PORT_COUNT)}")
    state_directory = loopback_pool.fleet_directory / "servers/new"
    (loopback_pool.fleet_directory / "staging").mkdir()
    state_directory.rename(loopback_pool.fleet_directory / "staging/new")
    run_operator("pool", "finish", "--no-wait")
    assert (state_directory / "identity").exists()


def test_publish_includes_the_revocation_that_a_killed_replacement_left_staged(
    loopback_pool, bob, run_operator
):
    directory = loopback_pool.fleet_directory
    first_map = (directory / "pool-map").read_bytes()
    run_operator("fleet", "enroll", "--replace", "--no-publish", bob.name)
    (directory / "staging/.revocations").mkdir(parents=True)
    (directory / "pool-map").rename(directory / "staging/.revocations/pool-map")
    (directory / "pool-map").write_bytes(first_map)
    bob.state_directory.rename(directory / "staging" / bob.name)
    assert "epoch 2" in run_operator("pool", "publish").stdout


def test_status_counts_a_phone_of_another_wire_version_on_tcp(loopback_pool, run_roamlink):
    def get_server_status():
        option = f"--fleet-dir={loopback_pool.fleet_directory}"
        return json.loads(run_roamlink("pool", "status", "--json", option).stdout)["servers"][0]

    host, port = get_server_status()["address"].split(":")

    def send_preface():
        with socket.socket() as connection:
            return connection.connect_ex((host, int(port))) == 0 and connection.send(
                b"roamlink\x02" + bytes(7)
            )

    wait_until(send_preface, "the server's TCP port")
    wait_until(lambda: get_server_status().get("device_counts") == {"2": 1}, "the count")
