"""What `pool status` and /healthz report about network faults, and a crash during `pool add`."""

import json

import pytest

from lab import LinkProfile
from lab.fleet import SERVER_PORT
from lab.process import wait_until
from lab.sandbox import find_program


def drop_input(server, condition):
    wait_until(lambda: get_health(server) == "ok", "the server to recover")
    server.run_script(
        "nft add table inet test; "
        "nft 'add chain inet test input { type filter hook input priority 0; }'; "
        f"nft add rule inet test input {condition} drop"
    )


def get_health(server):
    return server.run_script(f"curl -s 127.0.0.1:{SERVER_PORT + 3}/healthz").strip()


@pytest.fixture
def run_pool(lab, fleet):
    operator = lab.add_host("operator", wired=lab.internet)

    def run(*arguments):
        command = (find_program("roamlink"), "pool", *arguments, "--fleet-dir", fleet.directory)
        output = operator.run_process(*command, "--json").stdout_path.read_text()
        return json.loads(output.splitlines()[-1])

    return run


def test_partitioned_server_is_reported_until_it_reconnects(fleet, run_pool):
    first, second, third = fleet.servers
    # A server that is cut off from `second` before its first merge would stay `recovering`.
    wait_until(lambda: all(get_health(each) == "ok" for each in fleet.servers), "the recovery")
    drop_input(second, f"ip saddr {{ {first.wired.ipv4}, {third.wired.ipv4} }}")
    wait_until(lambda: get_health(second) == "partitioned", "the partition to be reported", 30)

    status = run_pool("status")
    assert [server["state"] for server in status["servers"]] == ["up", "partitioned", "up"]
    assert status["servers"][1]["cannot_reach"] == [first.name, third.name]
    assert not status["tolerates_crash"]
    assert get_health(first) == "ok"

    second.run_script("nft delete table inet test")
    wait_until(lambda: run_pool("status")["tolerates_crash"], "the pool to reconnect", 30)


@pytest.mark.parametrize("port", [SERVER_PORT, SERVER_PORT + 1])
def test_blocked_device_port_is_reported(fleet, run_pool, port):
    drop_input(fleet.servers[1], f"udp dport {port}")
    status = run_pool("status")
    assert [server.get("blocked_ports") for server in status["servers"]] == [None, [port], None]
    assert not status["tolerates_crash"]
    wait_until(lambda: get_health(fleet.servers[1]) == "port_blocked", "the port's report", 30)
    assert [get_health(fleet.servers[index]) for index in (0, 2)] == ["ok", "ok"]


def test_pool_tolerates_a_crash_before_an_added_server_runs(lab, fleet, run_pool):
    phones = [fleet.add_phone(f"phone{index}", wired=lab.internet) for index in range(4)]
    address = lab.add_host("new", wired=lab.internet).wired.ipv4
    run_pool("add", "--no-wait", f"--server=new={address}:{SERVER_PORT}")
    assert run_pool("status")["tolerates_crash"]
    fleet.servers[1].process.kill()
    assert not any(phones[0].run_command("lookup", phone.name)["stale"] for phone in phones)


def test_removal_over_a_satellite_link_delivers_a_final_map_of_many_chunks(lab, fleet):
    operator = lab.add_host("operator", wired=lab.internet)

    def run(*arguments):
        command = (find_program("roamlink"), *arguments, "--fleet-dir", fleet.directory, "--json")
        process = operator.start_process(*command)
        process.wait_for_success(120)
        return process.events[-1]

    names = [f"lost{index}" for index in range(600)]
    run("fleet", "enroll", *names)
    run("fleet", "revoke", *names)
    operator.wired.set_profile(LinkProfile(delay_ms=300))
    epoch = run("pool", "remove", "--timeout=60", fleet.servers[0].name)["epoch"]
    for server in fleet.servers[1:]:
        log_path = server.process.stderr_path
        wait_until(lambda path=log_path: f"epoch={epoch}" in path.read_text(), "the final map")
