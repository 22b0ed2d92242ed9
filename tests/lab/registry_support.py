"""Operator commands and lookups for the registry test cases."""

import shutil
import time

from lab import Fleet, Server, wait_until
from lab.fleet import SERVER_PORT
from lab.sandbox import find_program

REPLICATION_PORT = SERVER_PORT + 2
COMMAND_TIMEOUT_S = 60


class Pool:
    """A fleet with an operator host. Each server runs on a copy of `fleet/servers/NAME`.

    docs/operations.md deploys servers that way, so a server gets later maps only over the network.
    """

    def __init__(self, lab, server_count=3, **fleet_options):
        self.lab = lab
        self.fleet = Fleet(lab, server_count, **fleet_options)
        self.servers = self.fleet.servers
        self.operator = lab.add_host("operator", wired=lab.internet)
        for server in self.servers:
            self.deploy_server(server)

    def deploy_server(self, server):
        server.state_directory = self.lab.output_directory / "deployed" / server.name
        shutil.copytree(self.fleet.directory / "servers" / server.name, server.state_directory)
        server.start()

    def create_server(self, name):
        """Return a host for a server that is not in the map yet."""
        server = Server(self.lab.sandbox, name, self.fleet.directory / "servers" / name)
        server.add_link("eth0", self.lab.internet)
        return server

    def add_pending_servers(self, *names):
        """Run `pool add --no-wait`, and start the new servers."""
        servers = [self.create_server(name) for name in names]
        specs = [f"{server.name}={server.wired.ipv4}:{SERVER_PORT}" for server in servers]
        self.run_command("add", "--no-wait", *specs)
        for server in servers:
            self.deploy_server(server)
        self.servers.extend(servers)
        return servers

    def start_command(self, command, *arguments, group="pool"):
        return self.operator.start_process(
            find_program("roamlink"),
            *(group, command, "--fleet-dir", self.fleet.directory, "--json", *arguments),
        )

    def run_command(self, command, *arguments, group="pool"):
        process = self.start_command(command, *arguments, group=group)
        process.wait_for_success(COMMAND_TIMEOUT_S)
        return process

    def get_status(self):
        process = self.start_command("status")
        process.wait_for_exit()
        return process.events[-1]

    def get_states(self):
        return {row["name"]: row["state"] for row in self.get_status()["servers"]}

    def wait_until_up(self, timeout_s=20):
        wait_until(lambda: set(self.get_states().values()) == {"up"}, "state 'up'", timeout_s)


def run_lookup(phone, peer_name):
    """Return the JSON output of `roamlink lookup`, or {"error": stderr}, with `duration_s`."""
    start_time = time.monotonic()
    process = phone.start_command("lookup", peer_name)
    if process.wait_for_exit() == 0:
        result = process.events[-1]
    else:
        result = {"error": process.stderr_path.read_text().strip()}
    return result | {"duration_s": round(time.monotonic() - start_time, 2)}


def drop_replication_input(server, senders):
    addresses = ", ".join(sender.wired.ipv4 for sender in senders)
    server.run_script(
        "nft add table inet partition\n"
        "nft add chain inet partition input '{ type filter hook input priority 0; }'\n"
        f"nft add rule inet partition input ip saddr '{{ {addresses} }}'"
        f" udp dport {REPLICATION_PORT} drop"
    )
