"""Shared code of the operator_* cases: an operator's machine in the namespace lab."""

import os
import shutil
import time
from dataclasses import dataclass
from pathlib import Path

import pytest

from lab import Nat, wait_until
from lab.fleet import SERVER_PORT, Phone, Server
from lab.sandbox import find_program

COMMAND_TIMEOUT_S = 60
RELEASE_VARIABLE = "ROAMLINK_RELEASE_DIR"


@dataclass(frozen=True)
class CommandResult:
    exit_status: int
    events: list
    stderr: str


def wait_for_result(process, timeout_s=COMMAND_TIMEOUT_S):
    process.close_stdin()
    exit_status = process.wait_for_exit(timeout_s)
    return CommandResult(exit_status, list(process.events), process.stderr_path.read_text())


def get_release_directory():
    """Return a source tree of release 0.1.0 (commit 894d7ba) that is built in `build/`."""
    if RELEASE_VARIABLE not in os.environ:
        pytest.skip(f"set {RELEASE_VARIABLE} to a checkout of commit 894d7ba after `make build`")
    return Path(os.environ[RELEASE_VARIABLE])


def select_build(device, build_directory=None):
    """Make `device` start the programs of `build_directory`, or of the current build if None."""
    vars(device).pop("start_program", None)
    if build_directory is not None:
        device.start_program = lambda program, *arguments: device.start_process(
            build_directory / "bin" / program, *arguments, clock_offset_s=device.clock_offset_s
        )


class Operator:
    """A host on the lab's Internet that runs `roamlink fleet` and `roamlink pool`."""

    def __init__(self, lab, fleet_directory):
        self.lab = lab
        self.fleet_directory = fleet_directory
        self.program = find_program("roamlink")
        self.host = lab.add_host("operator", wired=lab.internet)
        self._backup_directory = lab.output_directory / "fleet-backup"

    def start_command(self, group, command, *arguments):
        return self.host.start_process(
            self.program, group, command, "--json", "--fleet-dir", self.fleet_directory, *arguments
        )

    def run_command(self, group, command, *arguments):
        return wait_for_result(self.start_command(group, command, *arguments))

    def check_command(self, group, command, *arguments):
        """Run a command of the test's setup, which must exit with status 0."""
        result = self.run_command(group, command, *arguments)
        if result.exit_status != 0:
            raise RuntimeError(f"{group} {command} {arguments} failed: {result}")
        return result

    def get_pool_status(self):
        return self.run_command("pool", "status").events[-1]

    def get_server_fields(self, field):
        """Return `field` of each server in `pool status`, by server name."""
        return {server["name"]: server.get(field) for server in self.get_pool_status()["servers"]}

    def wait_for_pool(self, timeout_s=20):
        wait_until(
            lambda: set(self.get_server_fields("state").values()) == {"up"},
            "every server to report the state 'up'",
            timeout_s,
        )

    def create_backup(self):
        shutil.copytree(self.fleet_directory, self._backup_directory)

    def restore_backup(self):
        shutil.rmtree(self.fleet_directory)
        shutil.copytree(self._backup_directory, self.fleet_directory)

    def create_server(self, name):
        """Return a server machine whose state directory is outside the fleet directory."""
        server = Server(self.lab.sandbox, name, self.lab.output_directory / "servers" / name)
        server.add_link("eth0", self.lab.internet)
        return server

    def deploy_server(self, server):
        shutil.copytree(self.fleet_directory / "servers" / server.name, server.state_directory)
        server.start()

    def deploy_phone(self, name, host_name=None, **networks):
        """Copy the `identity` of device `name` to a new host, by default on its own Wi-Fi."""
        host_name = host_name or name
        state_directory = self.lab.output_directory / "phones" / host_name
        state_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        shutil.copy(self.fleet_directory / "devices" / name / "identity", state_directory)
        phone = Phone(self.lab.sandbox, host_name, state_directory)
        networks = networks or {"wifi": self.lab.add_wifi()}
        phone.add_links(**(dict.fromkeys(["wifi", "lte", "mesh", "wired"]) | networks))
        return phone


def format_server_option(server, host=None):
    return f"--server={server.name}={host or server.wired.ipv4}:{SERVER_PORT}"


def create_pool(lab, server_count=3, build_directory=None):
    """Create a fleet and deploy its servers. Return the operator and the servers."""
    operator = Operator(lab, lab.output_directory / "fleet")
    if build_directory is not None:
        operator.program = build_directory / "bin" / "roamlink"
    servers = [operator.create_server(f"s{index + 1}") for index in range(server_count)]
    operator.check_command("fleet", "init", *map(format_server_option, servers))
    for server in servers:
        select_build(server, build_directory)
        operator.deploy_server(server)
    operator.wait_for_pool()
    return operator, servers


def run_phone_command(phone, command, *arguments):
    return wait_for_result(phone.start_command(command, *arguments))


def has_event(result, name):
    return any(event.get("event") == name for event in result.events)


def can_call(phone, peer_name, *options):
    """Return whether a call from `phone` to `peer_name` connects."""
    result = run_phone_command(phone, "call", peer_name, "--silent", "--duration=1", *options)
    return has_event(result, "call_connected")


def poll_until(predicate, timeout_s, interval_s=0.2):
    """Return whether `predicate` became true within `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while not predicate():
        if time.monotonic() >= deadline:
            return False
        time.sleep(interval_s)
    return True


def revoke_phone_on_one_server(lab):
    """Give the first server a conflicting map. Return the operator, the servers and the phone."""
    operator, (source, *others) = create_pool(lab)
    operator.check_command("fleet", "enroll", "lost", "spare")
    lost = operator.deploy_phone("lost")
    operator.create_backup()
    source.process.terminate()
    operator.check_command("fleet", "revoke", "spare")
    operator.restore_backup()
    operator.check_command("fleet", "revoke", "--no-publish", "lost")
    shutil.copy(operator.fleet_directory / "pool-map", source.state_directory)
    source.start()
    wait_until(
        lambda: all("pool_map_refused" in each.process.stderr_path.read_text() for each in others),
        "the other servers to take the revocation",
    )
    return operator, [source, *others], lost


def create_pool_with_pending_servers(lab, uses_tcp=False):
    """Starts three active servers, three pending servers and two phones that need a relay."""
    operator, servers = create_pool(lab)
    operator.check_command("fleet", "enroll", "alice", "bob")
    phones = [
        operator.deploy_phone(name, lte=lab.add_lte(Nat.SYMMETRIC)) for name in ("alice", "bob")
    ]
    for phone in phones:
        if uses_tcp:
            phone.lte.block_udp()
        phone.start()
    new_servers = [operator.create_server(f"n{index}") for index in range(3)]
    operator.check_command("pool", "add", "--no-wait", *map(format_server_option, new_servers))
    for server in new_servers:
        operator.deploy_server(server)
    operator.wait_for_pool()
    return operator, servers, new_servers, phones
