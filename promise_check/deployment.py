"""One machine's part of the fleet, and the process control that workload and faults share."""

import threading
import time
from dataclasses import dataclass
from pathlib import Path

from lab import LOSSY_LTE, LOSSY_WIFI, LTE, WIFI, Lab, Nat, Network, Phone, Process, Server
from lab.fleet import Device
from lab.process import Event
from lab.sandbox import find_program
from promise_check.application_phone import ApplicationPhone
from promise_check.disks import Disk
from promise_check.journal import Journal
from promise_check.plan import APPLICATION_PHONES, FIRST_BYSTANDER_HOST_NUMBER, PHONES, ROAMER, Plan
from promise_check.stall_monitor import StallMonitor

BYSTANDER = "bystander"
UNLEASED_PORT = 9000
COMMAND_TIMEOUT_S = 60
IPV6_SHARE = 0.3
ACCESS_POINT_COUNT = 3
TOWER_COUNT = 2
NAT_KINDS = (Nat.PORT_PRESERVING, Nat.PORT_PRESERVING, Nat.SYMMETRIC)


@dataclass(frozen=True)
class Machine:
    index: int
    fleet_directory: Path
    disk_directory: Path
    """Holds what a power loss acts on: state directories, and files that are sent or received."""


class Command:
    """A running program whose events and exit go to the journal."""

    def __init__(self, journal: Journal, process: Process, **fields: object) -> None:
        self.process = process
        self.event_names: set[str] = set()
        self._journal = journal
        self._id = journal.write_start_record(
            "command", stdout_path=journal.get_relative_path(process.stdout_path), **fields
        )
        process.forward_events(self._record_event)

    def record_exit(self) -> None:
        """Wait for the exit."""
        status = self.process.wait_for_exit(COMMAND_TIMEOUT_S)
        self.process.close_stdin()
        error_output = self.process.stderr_path.read_text(errors="replace")
        self._journal.write_record("exit", id=self._id, status=status, error_output=error_output)
        # A long run would otherwise leave 100,000 files that repeat the journal.
        self.process.stdout_path.unlink()
        self.process.stderr_path.unlink()

    def _record_event(self, event: Event) -> None:
        fields = {key: value for key, value in event.items() if key != "lab_time"}
        event_time = event.get("time", event["lab_time"])
        self._journal.write_record("event", id=self._id, time=event_time, event=fields)
        self.event_names.add(event.get("event", ""))


class Deployment:
    """The machine's phones and servers, their networks, and a bystander outside the fleet."""

    def __init__(self, lab: Lab, plan: Plan, machine: Machine, journal: Journal) -> None:
        self.lab = lab
        lab.sandbox.file_output_commands = {"up", "send"}  # For `recover_deliveries`.
        self.plan = plan
        self.machine = machine
        self.journal = journal
        self.stall_monitor = StallMonitor(journal)
        self.bystander = lab.add_host(BYSTANDER)
        host_number = FIRST_BYSTANDER_HOST_NUMBER + machine.index
        self.bystander.add_link("eth0", lab.internet, host_number=host_number).start_capture()
        self.disks: dict[str, Disk] = {}
        self.daemons: dict[str, Command] = {}
        """Of the devices that are not killed."""
        self._lock = threading.Lock()
        self._commands: list[tuple[str, Command]] = []
        self._generator = plan.create_generator(f"networks/{machine.index}")
        self._network_numbers = iter(plan.get_network_numbers(machine.index))
        self.access_points: list[Network] = []
        self.towers: list[Network] = []
        names = plan.get_devices(machine.index)
        if set(names) & set(PHONES):
            self.access_points = [self._add_network(True) for _ in range(ACCESS_POINT_COUNT)]
            self.towers = [self._add_network(False) for _ in range(TOWER_COUNT)]
        self._mesh = lab.add_mesh()
        self.servers = {name: self._add_server(name) for name in names if name in plan.servers}
        self.phones = {name: self._add_phone(name) for name in names if name not in plan.servers}
        self.devices: dict[str, Device] = {**self.servers, **self.phones}

    def record_addresses(self, phone: Phone) -> None:
        addresses = [str(each.ip) for link in phone.links.values() for each in link.addresses]
        self.journal.write_record("addresses", phone=phone.name, addresses=addresses)

    def record_stalls_and_losses(self) -> None:
        statistics = self.lab.get_statistics()
        self.stall_monitor.take_sample(statistics)
        link_names = {
            link.port.device: f"{name}/{link.name}"
            for name, phone in self.phones.items()
            for link in phone.links.values()
        }
        for loss in statistics.losses:
            self.journal.write_record(
                "random_loss",
                time=loss.start_time,
                duration_s=round(loss.end_time - loss.start_time, 4),
                link=link_names[loss.device],
                is_uplink=loss.is_uplink,
            )

    def start_device(self, device: Device) -> None:
        start_time = time.monotonic()
        if isinstance(device, Server):
            device.start()
        elif isinstance(device, ApplicationPhone):
            device.start_application(self.plan.seed)
        elif isinstance(device, Phone):
            # A wrong hint for every peer: the bystander may get challenges, but never media.
            address = f"{self.bystander.wired.ipv4}:{UNLEASED_PORT}"
            peers = [peer for peer in PHONES if peer != device.name]
            device.start(*(f"--peer-address={peer}={address}" for peer in peers), wait_for="ready")
        self.stall_monitor.process_ids[device.name] = device.process.get_system_process().pid
        daemon = Command(
            self.journal, device.process, name="daemon", device=device.name, time=start_time
        )
        with self._lock:
            self.daemons[device.name] = daemon

    def kill_device(self, device: Device) -> None:
        """Kill the device's commands too: with no `up`, each would start its own Endpoint."""
        self.record_crashes()
        with self._lock:
            self.daemons.pop(device.name, None)
            commands = [command for name, command in self._commands if name == device.name]
        device.process.kill()
        for command in commands:
            command.process.kill()

    def record_crashes(self) -> None:
        """Record the exit of each device's program that has ended by itself."""
        with self._lock:
            names = [name for name, daemon in self.daemons.items() if not daemon.process.is_running]
            for name in names:
                self.daemons.pop(name).record_exit()

    def start_command(
        self, phone: str, name: str, peer: str, *arguments: object, **fields: object
    ) -> Command | None:
        """Start `roamlink NAME [PEER] ARGUMENTS...`. Return None while `phone` is killed."""
        with self._lock:
            if phone not in self.daemons:
                return None
            fields |= {"name": name, "device": phone, "peer": peer, "time": time.monotonic()}
            process = self.phones[phone].start_command(name, *([peer] if peer else []), *arguments)
            command = Command(self.journal, process, **fields)
            self._commands = [each for each in self._commands if each[1].process.is_running]
            self._commands.append((phone, command))
        return command

    def is_pool_recovered(self) -> bool:
        arguments = ("pool", "status", "--fleet-dir", self.machine.fleet_directory, "--json")
        process = self.bystander.start_process(find_program("roamlink"), *arguments)
        process.close_stdin()
        return process.wait_for_exit() == 0 and all(
            server["state"] == "up" for server in process.events[-1]["servers"]
        )

    def _add_network(self, is_wifi: bool) -> Network:
        return self.lab.add_wifi(
            self._generator.choice(NAT_KINDS),
            self._generator.choice([WIFI, LOSSY_WIFI] if is_wifi else [LTE, LOSSY_LTE]),
            ipv6=self._generator.random() < IPV6_SHARE,
            subnet=f"10.1.{next(self._network_numbers)}.0/24",
            has_client_isolation=not is_wifi,
            name="wifi" if is_wifi else "lte",
        )

    def _create_disk(self, name: str, fleet_subdirectory: str) -> Path:
        empty_directory = self.machine.fleet_directory / fleet_subdirectory / name
        self.disks[name] = Disk(self.machine.disk_directory / name, empty_directory)
        return self.disks[name].state_directory

    def _add_server(self, name: str) -> Server:
        server = Server(self.lab.sandbox, name, self._create_disk(name, "servers"))
        server.add_link("eth0", self.lab.internet, host_number=self.plan.get_host_number(name))
        return server

    def _add_phone(self, name: str) -> Phone:
        phone_type = ApplicationPhone if name in APPLICATION_PHONES else Phone
        phone = phone_type(self.lab.sandbox, name, self._create_disk(name, "devices"))
        phone.receive_directory = self.machine.disk_directory / f"{name}-received"
        phone.receive_directory.mkdir(exist_ok=True)
        if name == ROAMER:
            phone.add_link("wlan0", self.lab.add_wifi())
        else:
            phone.add_link("wlan0", self._generator.choice(self.access_points))
            phone.add_link("lte0", self._generator.choice(self.towers))
        if name in self.plan.mesh_phones:
            phone.add_link("mesh0", self._mesh)
        self.record_addresses(phone)
        return phone
