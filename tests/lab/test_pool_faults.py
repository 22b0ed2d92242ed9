"""Faults on real server processes under load. roamlink-load checks its history against P4."""

import os
import random
import shutil
from pathlib import Path

import pytest
from registry_support import drop_replication_input

from lab import Fleet, Nat
from lab.fleet import SERVER_PORT, Server
from lab.process import wait_until
from lab.sandbox import BUILD_DIRECTORY, find_program

SCENARIO_PATH = Path(__file__).resolve().parents[2] / "scenarios" / "registry_churn.toml"
PROGRESS_UPDATE_COUNT = 400
TIMEOUT_S = 120


class LoadedPool:
    """Servers with faulty disks, and roamlink-load on a host of its own."""

    def __init__(self, lab, server_count):
        self.lab = lab
        self.fleet = Fleet(lab, server_count)
        self.servers = self.fleet.servers
        self.processes = {}
        self.operator = lab.add_host("operator", wired=lab.internet)
        for server in self.servers:
            self.start_server(server)
        self.wait_until_up()
        self.load = self.operator.start_process(
            find_program("roamlink-load"),
            *("run", SCENARIO_PATH, "--fleet-dir", self.fleet.directory),
            *("--threads=1", "--end-with-stdin", "--json"),
        )
        self.load.wait_for_event("started", timeout_s=TIMEOUT_S)
        self.wait_for_status(lambda rows: sum(row["update_count"] for row in rows) > 4000)

    def start_server(self, server):
        synced_directory = server.state_directory / "synced"
        shutil.rmtree(synced_directory, ignore_errors=True)
        (server.state_directory / "data").mkdir(exist_ok=True)
        shutil.copytree(server.state_directory / "data", synced_directory)
        self.processes[server] = server.start_process(
            "env",
            f"LD_PRELOAD={BUILD_DIRECTORY / 'tests' / 'libfaulty_disk.so'}",
            f"ASAN_OPTIONS={os.environ.get('ASAN_OPTIONS', '')}:verify_asan_link_order=0",
            *(find_program("roamlink-server"), "--state-dir", server.state_directory),
            clock_offset_s=server.clock_offset_s,
        )

    def replace_disk(self, server, source_name=None):
        """Give a stopped server a copy of another subdirectory as its data, or no data."""
        shutil.rmtree(server.state_directory / "data")
        if source_name:
            shutil.copytree(server.state_directory / source_name, server.state_directory / "data")

    def start_pool_command(self, command, *arguments):
        return self.operator.start_process(
            find_program("roamlink"),
            *("pool", command, "--fleet-dir", self.fleet.directory, "--json", *arguments),
        )

    def get_status(self):
        """Return the rows of `roamlink pool status`, with zero counts for silent servers."""
        process = self.start_pool_command("status")
        process.wait_for_exit()
        return [{"update_count": 0, **row} for row in process.events[-1]["servers"]]

    def wait_for_status(self, is_expected):
        wait_until(lambda: is_expected(self.get_status()), "the pool's status", TIMEOUT_S)

    def wait_for_state(self, server, state):
        self.wait_for_status(
            lambda rows: any((row["name"], row["state"]) == (server.name, state) for row in rows)
        )

    def wait_until_up(self):
        self.wait_for_status(lambda rows: all(row["state"] == "up" for row in rows))

    def count_updates(self):
        return sum(row["update_count"] for row in self.get_status())

    def wait_for_progress(self):
        expected_count = self.count_updates() + PROGRESS_UPDATE_COUNT
        wait_until(lambda: self.count_updates() >= expected_count, "more updates", TIMEOUT_S)

    def finish_load(self):
        """Expect that every update was acknowledged and is still there, and return the counts."""
        assert self.load.is_running
        self.load.close_stdin()
        self.load.wait_for_exit(TIMEOUT_S)
        summary = self.load.events[-1]
        assert summary["violations"] == {"P4": 0}, summary
        assert summary["counts"]["unacknowledged_changes"] == 0, summary
        assert summary["counts"]["unaudited_devices"] == 0, summary
        return summary["counts"]


def heal_partition(*servers):
    for server in servers:
        server.run_script("nft delete table inet partition")


def damage_files(directory):
    generator = random.Random(1)
    for path in sorted(directory.iterdir()):
        contents = bytearray(path.read_bytes())
        for _ in range(20):
            contents[generator.randrange(len(contents))] ^= 0xFF
        path.write_bytes(contents)


@pytest.fixture
def pool(lab):
    return LoadedPool(lab, 3)


def test_killed_servers_restart_on_old_empty_and_corrupt_disks(pool):
    first, second, third = pool.servers
    pool.processes[first].pause()
    shutil.copytree(first.state_directory / "data", first.state_directory / "backup")
    pool.wait_for_progress()
    pool.processes[first].resume()
    for server, change_disk in (
        (first, lambda: pool.replace_disk(first, "backup")),
        (second, lambda: pool.replace_disk(second)),
        (third, lambda: damage_files(third.state_directory / "data")),
    ):
        pool.wait_for_progress()
        pool.processes[server].kill()
        change_disk()
        pool.start_server(server)
        pool.wait_until_up()
    pool.processes[first].kill()
    pool.finish_load()


def test_power_loss_of_whole_pool_with_one_disk_lost(pool):
    for server in pool.servers:
        (server.state_directory / "disk-slow").touch()
    pool.wait_for_progress()
    for server in pool.servers:
        pool.processes[server].kill()
    for index, server in enumerate(pool.servers):
        (server.state_directory / "disk-slow").unlink()
        pool.replace_disk(server, "synced" if index > 0 else None)
        pool.start_server(server)
    pool.wait_until_up()
    pool.finish_load()


def test_servers_with_full_disks_do_not_acknowledge(pool):
    for server in pool.servers[:2]:
        pool.wait_for_progress()
        (server.state_directory / "disk-full").touch()
        pool.wait_for_state(server, "storage_failed")
    pool.wait_for_status(lambda rows: sum(row["refused_count"] for row in rows) > 0)
    update_count = pool.count_updates()
    pool.wait_for_status(lambda rows: sum(row["refused_count"] for row in rows) > 1000)
    # Only a repeated update that was durable before the failure can still be acknowledged.
    assert pool.count_updates() - update_count < 50

    for server in pool.servers[:2]:
        (server.state_directory / "disk-full").unlink()
    pool.wait_until_up()
    pool.wait_for_progress()
    pool.processes[pool.servers[2]].kill()
    pool.finish_load()


def test_one_way_and_two_way_partitions(pool):
    first, second, third = pool.servers
    drop_replication_input(first, [second, third])
    pool.wait_for_progress()
    drop_replication_input(second, [first])
    drop_replication_input(third, [first])
    pool.wait_for_progress()
    drop_replication_input(second, [third])
    pool.wait_for_status(lambda rows: sum(row["stale_lookup_count"] for row in rows) > 3000)
    heal_partition(first, second, third)
    assert pool.finish_load()["stale_lookups"] > 0


def test_loss_of_zone_with_its_disks(lab):
    pool = LoadedPool(lab, 6)
    zone = pool.servers[0::3]
    for server in zone:
        pool.processes[server].kill()
        pool.replace_disk(server)
    pool.wait_for_progress()
    for server in zone:
        pool.start_server(server)
    pool.wait_until_up()
    for server in pool.servers[1::3]:
        pool.processes[server].kill()
    pool.finish_load()


def test_servers_are_added_removed_and_declared_lost(pool):
    first, second, third = pool.servers
    new_servers = []
    for name in ("new1", "new2"):
        server = Server(pool.lab.sandbox, name, pool.fleet.directory / "servers" / name)
        server.add_link("eth0", pool.lab.internet)
        command = pool.start_pool_command("add", f"{name}={server.wired.ipv4}:{SERVER_PORT}")
        command.wait_for_event("handoff_waiting")
        pool.wait_for_progress()
        pool.start_server(server)
        command.wait_for_success(TIMEOUT_S)
        new_servers.append(server)

    pool.start_pool_command("remove", first.name).wait_for_success(TIMEOUT_S)
    pool.processes[first].kill()
    pool.wait_for_progress()
    pool.processes[second].kill()
    pool.start_pool_command("remove", "--lost", second.name).wait_for_success(TIMEOUT_S)
    assert [row["name"] for row in pool.get_status()] == [third.name, "new1", "new2"]

    pool.processes[third].kill()
    pool.finish_load()


def test_calls_continue_and_connect_while_every_server_is_replaced(lab, fleet):
    alice, bob, carol = (
        fleet.add_phone(name, lte=lab.add_lte(Nat.SYMMETRIC)) for name in ("alice", "bob", "carol")
    )
    call = alice.start_call(bob)
    operator = lab.add_host("operator", wired=lab.internet)

    def run_pool_command(command, *arguments):
        operator.start_process(
            find_program("roamlink"), "pool", command, "--fleet-dir", fleet.directory, *arguments
        ).wait_for_success(TIMEOUT_S)

    for index, old_server in enumerate(fleet.servers):
        server = Server(lab.sandbox, f"new{index}", fleet.directory / "servers" / f"new{index}")
        server.add_link("eth0", lab.internet)
        run_pool_command("add", f"{server.name}={server.wired.ipv4}:{SERVER_PORT}", "--no-wait")
        server.start()
        run_pool_command("finish")
        run_pool_command("remove", old_server.name)
        old_server.process.kill()
        call.wait_for_audio()
    alice.start_call(carol).wait_for_audio()
    assert call.get_violations() == {}
    assert alice.get_peer_status(bob)["handshake_count"] == 1


def test_rolling_restart_drops_no_call_and_calls_connect_without_quorum(lab, fleet):
    alice, bob, carol = (
        fleet.add_phone(name, lte=lab.add_lte(Nat.SYMMETRIC)) for name in ("alice", "bob", "carol")
    )
    call = alice.start_call(bob)
    for server in fleet.servers:
        server.process.terminate()
        server.start()
        wait_until(
            lambda server=server: "recovery_completed" in server.process.stderr_path.read_text(),
            "the recovery",
        )
        call.wait_for_audio()
    version = alice.run_command("lookup", "bob")["version"]
    assert version >= bob.process.get_events("registered")[0]["version"]

    for server in fleet.servers:
        drop_replication_input(server, fleet.servers)
    call.wait_for_audio()
    alice.start_call(carol).wait_for_audio()
    assert call.get_violations() == {}
    assert alice.get_peer_status(bob)["handshake_count"] == 1
