"""`roamlink-server`, `roamlink pool up` and `roamlink pool status` on loopback."""

import contextlib
import json
import os
import random
import signal
import socket
import subprocess
import time
from pathlib import Path

import pytest

PORT_COUNT = 4
TIMEOUT_S = 30


def find_free_ports(port_count):
    """Returns the first of `port_count` consecutive free ports below the ephemeral range."""
    while True:
        first_port = random.SystemRandom().randrange(20_000, 32_000)
        with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
            for port in range(first_port, first_port + port_count):
                for kind in (socket.SOCK_DGRAM, socket.SOCK_STREAM):
                    stack.enter_context(socket.socket(type=kind)).bind(("", port))
            return first_port


def wait_until(predicate):
    deadline = time.monotonic() + TIMEOUT_S
    while not predicate():
        assert time.monotonic() < deadline
        time.sleep(0.02)


def is_running(process_id):
    try:
        return Path(f"/proc/{process_id}/stat").read_text().rpartition(") ")[2][0] != "Z"
    except (FileNotFoundError, ProcessLookupError):
        return False


def read_events_until(process, name):
    events = []
    while not events or events[-1]["event"] != name:
        line = process.stdout.readline()
        assert line, process.stderr.read()
        events.append(json.loads(line))
    return events


@pytest.fixture
def start_program(build_directory):
    processes = []

    def start(name, *arguments):
        process = subprocess.Popen(
            [build_directory / "bin" / name, *arguments, "--json"],
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
        )
        processes.append(process)
        return process

    yield start
    for process in processes:
        process.kill()
        process.communicate()


@pytest.fixture
def base_port():
    return find_free_ports(3 * PORT_COUNT)


@pytest.fixture
def create_fleet(tmp_path, run_roamlink):
    def create(*addresses):
        servers = [f"--server={name}={address}" for name, address in zip("abc", addresses)]
        run_roamlink("fleet", "init", "--fleet-dir", tmp_path / "fleet", *servers)
        return tmp_path / "fleet"

    return create


@pytest.fixture
def fleet_directory(create_fleet, base_port):
    return create_fleet(*(f"127.0.0.1:{base_port + PORT_COUNT * index}" for index in range(3)))


@pytest.fixture
def get_states(run_roamlink):
    def get(fleet_directory):
        status = run_roamlink("pool", "status", "--fleet-dir", fleet_directory, "--json")
        return [server["state"] for server in json.loads(status.stdout)["servers"]]

    return get


def start_pool(start_program, fleet_directory):
    pool = start_program("roamlink", "pool", "up", "--fleet-dir", fleet_directory)
    events = read_events_until(pool, "ready")
    return pool, [event["pid"] for event in events[:-1]], events[-1]


def test_pool_survives_a_killed_server_and_stops_the_others(
    start_program, fleet_directory, get_states
):
    pool, process_ids, ready = start_pool(start_program, fleet_directory)
    assert ready["tolerates_crash"]
    wait_until(lambda: get_states(fleet_directory) == ["up"] * 3)

    os.kill(process_ids[1], signal.SIGKILL)
    assert read_events_until(pool, "server_exited")[-1]["name"] == "b"
    assert get_states(fleet_directory) == ["up", "unreachable", "up"]

    start_program("roamlink-server", "--state-dir", fleet_directory / "servers" / "b")
    wait_until(lambda: get_states(fleet_directory) == ["up"] * 3)

    pool.terminate()
    assert pool.wait(TIMEOUT_S) == 0
    assert not any(map(is_running, process_ids))


def test_servers_end_when_pool_up_is_killed(start_program, fleet_directory):
    pool, process_ids, _ = start_pool(start_program, fleet_directory)
    assert all(map(is_running, process_ids))
    pool.kill()
    wait_until(lambda: not any(map(is_running, process_ids)))


def test_pool_of_one_server_says_that_it_tolerates_no_crash(
    start_program, create_fleet, base_port, run_roamlink
):
    fleet_directory = create_fleet(f"127.0.0.1:{base_port}")
    _, _, ready = start_pool(start_program, fleet_directory)
    assert not ready["tolerates_crash"]
    status = run_roamlink("pool", "status", "--fleet-dir", fleet_directory)
    assert "1 of 1 servers up. The pool tolerates no crash." in status.stdout


def test_servers_with_distinct_local_addresses_share_a_port(
    start_program, create_fleet, base_port, get_states
):
    fleet_directory = create_fleet(*(f"127.0.0.{host}:{base_port}" for host in (1, 2, 3)))
    start_pool(start_program, fleet_directory)
    wait_until(lambda: get_states(fleet_directory) == ["up"] * 3)


@pytest.mark.parametrize("port_offset", [0, 1, 2])
def test_port_in_use_fails_the_pool_with_the_address(
    run_roamlink, fleet_directory, base_port, port_offset
):
    port = base_port + PORT_COUNT + port_offset
    with socket.socket(type=socket.SOCK_DGRAM) as other_socket:
        other_socket.bind(("127.0.0.1", port))
        result = run_roamlink(
            "pool", "up", "--fleet-dir", fleet_directory, expected_status=1, timeout=TIMEOUT_S
        )
    assert f"127.0.0.1:{port}" in result.stderr
    assert "server b did not start" in result.stderr


def test_second_instance_of_a_server_fails(start_program, fleet_directory):
    arguments = ("roamlink-server", "--state-dir", fleet_directory / "servers" / "a")
    first = start_program(*arguments)
    read_events_until(first, "ready")
    second = start_program(*arguments)
    assert second.wait(TIMEOUT_S) == 1
    assert "another instance" in second.stderr.read()
    first.send_signal(signal.SIGINT)
    assert first.wait(TIMEOUT_S) == 0


def test_bad_state_directory_and_bad_option_are_explained(start_program, fleet_directory):
    missing = start_program("roamlink-server", "--state-dir", fleet_directory / "missing")
    assert missing.wait(TIMEOUT_S) == 1
    assert "missing" in missing.stderr.read()

    state_directory = fleet_directory / "servers" / "a"
    bad_bind = start_program("roamlink-server", "--state-dir", state_directory, "--bind", "eth0")
    assert bad_bind.wait(TIMEOUT_S) == 2
    assert "'eth0'" in bad_bind.stderr.read()


def test_status_of_a_stopped_pool_fails(run_roamlink, fleet_directory):
    result = run_roamlink("pool", "status", "--fleet-dir", fleet_directory, expected_status=1)
    assert result.stdout.count("unreachable") == 3
    assert "roamlink pool up" in result.stderr
