"""The fleet under test, and the process control that the workload and the faults share."""

import random
import shutil
import threading
import time
from pathlib import Path

from lab import (
    LOSSY_LTE,
    LOSSY_WIFI,
    LTE,
    WIFI,
    Fleet,
    Lab,
    LabError,
    Nat,
    Phone,
    Process,
    Server,
    wait_until,
)
from lab.fleet import Device
from lab.sandbox import find_program
from promise_check.history import CommandRun, History
from promise_check.stall_monitor import StallMonitor

CALLING_PHONE_COUNT = 6
CALL_PAIRS = ((0, 1), (0, 2), (0, 3), (3, 4), (4, 5), (5, 0))
"""Indices of caller and callee. Phone 0 is the busiest; a phone has one bridge to answer with."""
UNLEASED_PORT = 9000
RECOVERY_TIMEOUT_S = 60
IPV6_SHARE = 0.3
MESH_SHARE = 0.3
SERVER_COUNTS = (3, 3, 5)
NAT_KINDS = (Nat.PORT_PRESERVING, Nat.PORT_PRESERVING, Nat.SYMMETRIC)


class Deployment:
    """Six phones that call, one that only changes its address, the servers and a bystander."""

    def __init__(self, lab: Lab, history: History) -> None:
        generator = random.Random(f"{history.seed}/topology")
        self.lab = lab
        self.history = history
        self.stall_monitor = StallMonitor(lab, history.stalls)
        self.fleet = Fleet(lab, generator.choice(SERVER_COUNTS))
        self.bystander = lab.add_host("bystander", wired=lab.internet)
        self.bystander.wired.start_capture()
        self.access_points = [
            lab.add_wifi(
                generator.choice(NAT_KINDS),
                generator.choice([WIFI, LOSSY_WIFI]),
                ipv6=generator.random() < IPV6_SHARE,
            )
            for _ in range(3)
        ]
        self.towers = [
            lab.add_lte(
                generator.choice(NAT_KINDS),
                generator.choice([LTE, LOSSY_LTE]),
                ipv6=generator.random() < IPV6_SHARE,
            )
            for _ in range(2)
        ]
        self._mesh = lab.add_mesh()
        self.phones = [
            self._add_phone(f"phone{index}", generator) for index in range(CALLING_PHONE_COUNT)
        ]
        self.roamer = self.fleet.add_phone("roamer", wifi=lab.add_wifi(), start=False)
        self._lock = threading.Lock()
        self._running_names: set[str] = set()
        self._commands: list[tuple[Process, CommandRun]] = []
        self._daemons: dict[str, CommandRun] = {}
        history.server_names = [server.name for server in self.fleet.servers]
        for device in [*self.fleet.servers, *self.phones, self.roamer]:
            self.copy_disk(device.state_directory, self.get_disk_copy(device, "empty"))
            self.start_device(device)
        for phone in [*self.phones, self.roamer]:
            phone.process.wait_for_event("registered")
            history.link_names[phone.name] = [
                f"{phone.name}/{name}" for name in phone.links if name != "mesh0"
            ]
            self.record_addresses(phone)

    def record_addresses(self, phone: Phone) -> None:
        addresses = self.history.host_addresses.setdefault(phone.name, set())
        addresses.update(str(each.ip) for link in phone.links.values() for each in link.addresses)

    def start_device(self, device: Device) -> None:
        start_time = time.monotonic()
        if isinstance(device, Server):
            device.start()
        elif isinstance(device, Phone):
            # A wrong hint for every peer: the bystander may get challenges, but never media.
            address = f"{self.bystander.wired.ipv4}:{UNLEASED_PORT}"
            peers = [peer.name for peer in self.phones if peer is not device]
            device.start(*(f"--peer-address={peer}={address}" for peer in peers), wait_for="ready")
        run = CommandRun(device.name, "", start_time, events=device.process.events)
        self.history.daemon_runs.append(run)
        self.stall_monitor.process_ids[device.name] = device.process.get_system_process().pid
        with self._lock:
            self._daemons[device.name] = run
            self._running_names.add(device.name)

    def kill_device(self, device: Device) -> None:
        """Kill the device's commands too: with no `up`, each would start its own Endpoint."""
        with self._lock:
            self._running_names.discard(device.name)
            commands = [process for process, run in self._commands if run.phone == device.name]
        self.record_exit(device)
        device.process.kill()
        for process in commands:
            process.kill()

    def record_exit(self, device: Device) -> None:
        """Record the exit status of a device's program that has ended by itself."""
        if not device.process.is_running:
            self.finish_run(device.process, self._daemons[device.name])

    def start_command(
        self, phone: Phone, command: str, peer: str, *arguments: object
    ) -> tuple[Process, CommandRun] | None:
        """Return None while `phone` is killed."""
        with self._lock:
            if phone.name not in self._running_names:
                return None
            run = CommandRun(phone.name, peer, time.monotonic())
            process = phone.start_command(command, *([peer] if peer else []), *arguments)
            run.events = process.events
            self._commands = [each for each in self._commands if each[0].is_running]
            self._commands.append((process, run))
        return process, run

    @staticmethod
    def finish_run(process: Process, run: CommandRun, timeout_s: float = 60) -> None:
        run.exit_status = process.wait_for_exit(timeout_s)
        run.end_time = time.monotonic()
        run.error_output = process.stderr_path.read_text(errors="replace")
        process.close_stdin()

    def wait_for_recovery(self) -> None:
        def is_recovered() -> bool:
            arguments = ("pool", "status", "--fleet-dir", self.fleet.directory, "--json")
            try:
                process = self.fleet.servers[0].run_process(find_program("roamlink"), *arguments)
            except LabError:
                return False
            return all(server["state"] == "up" for server in process.events[-1]["servers"])

        wait_until(is_recovered, "every server to recover", RECOVERY_TIMEOUT_S)

    def get_disk_copy(self, device: Device, label: str) -> Path:
        return self.lab.output_directory / "disks" / f"{device.name}-{label}"

    @staticmethod
    def copy_disk(source: Path, destination: Path) -> None:
        if destination.exists():
            shutil.rmtree(destination)
        shutil.copytree(source, destination, ignore=shutil.ignore_patterns("*.sock"))

    def _add_phone(self, name: str, generator: random.Random) -> Phone:
        wifi, lte = generator.choice(self.access_points), generator.choice(self.towers)
        mesh = self._mesh if generator.random() < MESH_SHARE else None
        return self.fleet.add_phone(name, wifi=wifi, lte=lte, mesh=mesh, start=False)
