"""The operator's commands on a distant, slow or single-family link."""

import json
import shutil

import pytest

from lab import LinkProfile, wait_until
from lab.fleet import SERVER_PORT
from lab.sandbox import find_program


def run_command(host, fleet_directory, *arguments):
    command = (find_program("roamlink"), *arguments, "--fleet-dir", fleet_directory, "--json")
    output = host.run_process(*command, timeout_s=120).stdout_path.read_text()
    return json.loads(output.splitlines()[-1])


def get_states(host, fleet_directory):
    status = run_command(host, fleet_directory, "pool", "status")
    return [server["state"] for server in status["servers"]]


def test_requests_are_not_repeated_within_a_round_trip(lab, fleet):
    name_count = 500
    request_size = 120  # With its headers.
    operator = lab.add_host("operator", wifi=lab.add_wifi(profile=LinkProfile(delay_ms=100)))
    run_command(operator, fleet.directory, "fleet", "enroll", *map(str, range(name_count)))
    counters = json.loads(operator.run_script("ip -json -stats link"))
    sent_size = sum(link["stats64"]["tx"]["bytes"] for link in counters)
    assert sent_size < 1.5 * len(fleet.servers) * name_count * request_size


def test_distant_server_is_not_port_blocked(lab, fleet):
    operator = lab.add_host("operator", wifi=lab.add_wifi(profile=LinkProfile(delay_ms=300)))
    fleet.servers[2].wired.set_profile(LinkProfile(delay_ms=300))
    assert "port_blocked" not in get_states(operator, fleet.directory)


def start_dual_stack_servers(lab, *names):
    """Return the host and the process of the first server, the operator and the fleet directory."""
    *hosts, operator = (lab.add_host(name, wired=lab.internet) for name in (*names, "operator"))
    directory = lab.output_directory / "fleet"
    hosts_path = lab.output_directory / "hosts"
    hosts_path.write_text(
        "".join(f"{ip} {h.name}.test\n" for h in hosts for ip in (h.wired.ipv4, h.wired.ipv6))
    )
    operator.run_process(
        *("unshare", "--mount", "sh", "-c", 'mount --bind "$0" /etc/hosts && exec "$@"'),
        *(hosts_path, find_program("roamlink"), "fleet", "init", "--fleet-dir", directory),
        *(f"--server={name}={name}.test:{SERVER_PORT}" for name in names),
    )
    program = find_program("roamlink-server")
    processes = [
        host.start_process(program, "--state-dir", directory / "servers" / host.name, "--json")
        for host in hosts
    ]
    for process in processes:
        process.wait_for_event("ready")
    return hosts[0], processes[0], operator, directory


def block_registry_port(host, family):
    host.run_script(
        "nft add table inet firewall\n"
        "nft add chain inet firewall input '{ type filter hook input priority 0; }'\n"
        f"nft add rule inet firewall input meta nfproto {family} udp dport {SERVER_PORT} drop\n"
    )


@pytest.mark.parametrize("missing_family", [4, 6])
def test_operator_with_one_family_reaches_dual_stack_server(lab, missing_family):
    *_, operator, directory = start_dual_stack_servers(lab, "a")
    operator.run_script(f"ip -{missing_family} address flush dev eth0")
    assert get_states(operator, directory) == ["up"]


@pytest.mark.parametrize("family", ["ipv4", "ipv6"])
def test_port_that_is_blocked_for_one_family_is_reported(lab, family):
    server, _, operator, directory = start_dual_stack_servers(lab, "a")
    block_registry_port(server, family)
    (status,) = run_command(operator, directory, "pool", "status")["servers"]
    assert (status["state"], status["blocked_ports"]) == ("port_blocked", [SERVER_PORT])


def test_server_notices_a_block_of_its_first_address(lab):
    server, process, _, _ = start_dual_stack_servers(lab, "a", "b")
    block_registry_port(server, "ipv4")
    wait_until(lambda: "event=port_blocked" in process.stderr_path.read_text(), "the report", 30)


def test_map_is_downloaded_over_a_lossy_link(lab, fleet):
    operator = lab.add_host("operator", wired=lab.internet)
    names = [f"p{index}" for index in range(12000)]
    no_revocations = (fleet.directory / "unverified-revocations").read_bytes()
    for subcommand in ("enroll", "revoke"):
        run_command(operator, fleet.directory, "fleet", subcommand, "--no-publish", *names)
    # Without tombstones, the only long step is the download of the map of over 200 KB.
    (fleet.directory / "unverified-revocations").write_bytes(no_revocations)
    run_command(operator, fleet.directory, "pool", "finish")
    operator.wired.set_profile(LinkProfile(delay_ms=25, loss_ratio=0.15))
    command = (find_program("roamlink"), "pool", "sync", "--fleet-dir", fleet.directory)
    operator.start_process(*command).wait_for_success(45)


def test_names_that_are_still_recovering_hide_no_registered_name(lab, fleet):
    backup = shutil.copytree(
        fleet.directory, lab.output_directory / "backup", ignore=shutil.ignore_patterns("data")
    )
    fleet.add_phone("carol", wifi=lab.add_wifi())
    operator = lab.add_host("operator", wired=lab.internet)
    for server in fleet.servers:
        server.process.kill()
    for server in fleet.servers[:2]:
        server.start()
    names = [f"p{index}" for index in range(100)]
    run_command(operator, backup, "fleet", "enroll", "--skip-enrolled", *names, "carol")
    assert sorted(path.name for path in (backup / "devices").iterdir()) == sorted(names)
