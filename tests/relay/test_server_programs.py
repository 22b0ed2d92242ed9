"""`roamlink-server`, `roamlink pool up` and `roamlink pool status` on loopback."""

import json
import os
import re
import shutil
import signal
import socket
import subprocess
import urllib.error
import urllib.request
from pathlib import Path

import pytest

from lab import process as lab_process
from lab.loopback import find_free_ports

PORT_COUNT = 4
TIMEOUT_S = 30


def wait_until(predicate):
    lab_process.wait_until(predicate, "the state of the pool", timeout_s=TIMEOUT_S)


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
        servers = [
            f"--server={name}={address}" for name, address in zip("abc", addresses, strict=False)
        ]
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


def fetch_page(port, path):
    """Returns the HTTP status and the body."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with opener.open(f"http://127.0.0.1:{port}{path}", timeout=TIMEOUT_S) as response:
            return response.status, response.read().decode()
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode()


def start_server(start_program, fleet_directory, name, *options):
    directory = fleet_directory / "servers" / name
    server = start_program("roamlink-server", "--state-dir", directory, *options)
    read_events_until(server, "ready")
    return server


def test_health_fails_until_the_server_has_recovered(start_program, fleet_directory, base_port):
    start_server(start_program, fleet_directory, "a")
    wait_until(lambda: fetch_page(base_port + 3, "/healthz") == (503, "recovering\n"))
    for name in "bc":
        start_server(start_program, fleet_directory, name)
    wait_until(lambda: fetch_page(base_port + 3, "/healthz") == (200, "ok\n"))
    assert fetch_page(base_port + 3, "/other")[0] == 404


def test_metrics_count_the_drops_of_every_relay_thread(start_program, fleet_directory, base_port):
    start_server(start_program, fleet_directory, "a", "--relay-threads=4")
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        for shard_byte in range(8):
            sender.sendto(bytes([0x6F, shard_byte]), ("127.0.0.1", base_port + 1))
            sender.sendto(bytes([0x6E, 1, 1, 0x6F, shard_byte]), ("127.0.0.1", base_port + 1))
    expected = 'roamlink_dropped_datagrams_total{cause="malformed",service="relay"} 16\n'
    wait_until(lambda: expected in fetch_page(base_port + 3, "/metrics")[1])


@pytest.mark.skipif(not shutil.which("promtool"), reason="needs the package prometheus")
def test_promtool_accepts_the_metrics_and_the_alert_rules(
    start_program, fleet_directory, base_port
):
    start_server(start_program, fleet_directory, "a")
    _, metrics = fetch_page(base_port + 3, "/metrics")
    subprocess.run(["promtool", "check", "metrics"], input=metrics, text=True, check=True)
    directory = Path(__file__).parent
    subprocess.run(["promtool", "test", "rules", directory / "alert_cases.yml"], check=True)
    rules = (directory.parents[1] / "packaging" / "prometheus-alerts.yml").read_text()
    for name in re.findall(r"roamlink_\w+", rules):
        assert f"# TYPE {name} " in metrics


@pytest.mark.parametrize("host", ["127.0.0.1", "::1"])
@pytest.mark.parametrize("port_offset", [0, 1])
def test_stun_client_learns_its_address(start_program, create_fleet, base_port, host, port_offset):
    address = f"[{host}]:{base_port}" if ":" in host else f"{host}:{base_port}"
    start_server(start_program, create_fleet(address), "a")
    result = subprocess.run(
        ["turnutils_stunclient", "-L", host, "-p", str(base_port + port_offset), host],
        capture_output=True,
        text=True,
        check=True,
        timeout=TIMEOUT_S,
    )
    assert f"reflexive addr: {host}:" in result.stdout


def test_wildcard_relay_answers_from_the_address_that_was_asked(
    start_program, fleet_directory, base_port
):
    start_server(start_program, fleet_directory, "a", "--bind=0.0.0.0")
    cookie = 0x2112A442
    with socket.socket(type=socket.SOCK_DGRAM) as client:
        client.settimeout(TIMEOUT_S)
        client.connect(("127.0.0.7", base_port + 1))
        client.send(b"\x00\x01\x00\x00" + cookie.to_bytes(4) + bytes(12))
        response = client.recv(100)
        assert int.from_bytes(response[26:28]) ^ (cookie >> 16) == client.getsockname()[1]


def test_unreadable_database_stops_only_the_registry_until_it_is_readable(
    start_program, create_fleet, base_port
):
    fleet_directory = create_fleet(f"127.0.0.1:{base_port}")
    database_path = fleet_directory / "servers/a/data/registry.db"
    database_path.mkdir(parents=True)
    start_server(start_program, fleet_directory, "a")
    wait_until(lambda: fetch_page(base_port + 3, "/healthz") == (503, "storage_failed\n"))
    assert "roamlink_relay_bindings 0" in fetch_page(base_port + 3, "/metrics")[1]
    database_path.rmdir()
    wait_until(lambda: fetch_page(base_port + 3, "/healthz") == (200, "ok\n"))
