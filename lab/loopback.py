"""A pool and its devices as real processes on the loopback interface. Needs no namespace."""

import contextlib
import functools
import itertools
import socket
from collections.abc import Iterator, Sequence
from pathlib import Path

import psutil

from lab.errors import LabError
from lab.fleet import allow_callers
from lab.process import Event, Process, wait_until
from lab.sandbox import BUILD_DIRECTORY, find_program

SERVER_COUNT = 3
SERVER_PORT_COUNT = 4
FIRST_PORT, LAST_PORT = 10_000, 32_000
"""Below the kernel's ephemeral range, so that no Endpoint takes a port before its use."""
PORT_RANGE_SIZE = 250
COMMAND_TIMEOUT_S = 60.0
MAX_DATAGRAM_SIZE = 65_535
BINDING_ENVIRONMENT = {
    "PYTHONPATH": str(Path(__file__).resolve().parent.parent / "bindings" / "python"),
    "ROAMLINK_LIBRARY": str(BUILD_DIRECTORY / "lib" / "libroamlink_c.so"),
}


class PortRange:
    """Ports that no other process takes from this module, so parallel tests cannot collide."""

    def __init__(self) -> None:
        # The name of an abstract socket is a lock that ends with its process.
        self._lock = socket.socket(socket.AF_UNIX)
        for start in range(FIRST_PORT, LAST_PORT, PORT_RANGE_SIZE):
            with contextlib.suppress(OSError):
                self._lock.bind(f"\0roamlink-lab-ports-{start}")
                self._start = self._next_port = start
                return
        raise LabError(f"other processes hold all ports from {FIRST_PORT} to {LAST_PORT}")

    def allocate_ports(self, count: int) -> int:
        """Return the first of the next `count` ports. Wraps around at the end of the range."""
        if self._next_port + count > self._start + PORT_RANGE_SIZE:
            self._next_port = self._start
        self._next_port += count
        return self._next_port - count


@functools.cache
def get_port_range() -> PortRange:
    return PortRange()


def find_free_ports(count: int) -> int:
    """Return the first of `count` consecutive ports that are free for UDP and TCP."""
    for _ in range(PORT_RANGE_SIZE):
        first_port = get_port_range().allocate_ports(count)
        with contextlib.suppress(OSError):
            for port, kind in itertools.product(
                range(first_port, first_port + count), (socket.SOCK_DGRAM, socket.SOCK_STREAM)
            ):
                with socket.socket(type=kind) as probe:
                    probe.bind(("127.0.0.1", port))
            return first_port
    raise LabError(f"no {count} consecutive ports are free in this process's range")


class LocalProcess(Process):
    """A `Process` with no wrapper."""

    def __init__(self, arguments: Sequence[object], log_stem: Path) -> None:
        super().__init__([], [str(argument) for argument in arguments], log_stem)

    def get_system_process(self) -> psutil.Process:
        if not self.is_running:
            raise psutil.NoSuchProcess(self._wrapper.pid)
        return psutil.Process(self._wrapper.pid)

    def read_stdout(self) -> str:
        return self.stdout_path.read_text() if self.stdout_path.exists() else ""

    def read_stderr(self) -> str:
        return self.stderr_path.read_text()


class Bridge:
    """The application's side of `--udp-bridge`."""

    def __init__(self) -> None:
        self.socket = socket.socket(type=socket.SOCK_DGRAM)
        self.listen_port = find_free_ports(2)
        self.forward_port = self.listen_port + 1
        self.socket.bind(("127.0.0.1", self.forward_port))
        self.option = f"--udp-bridge=127.0.0.1:{self.listen_port}=127.0.0.1:{self.forward_port}"

    def send_frame(self, payload: bytes) -> None:
        self.socket.sendto(payload, ("127.0.0.1", self.listen_port))

    def iterate_frames(self, idle_timeout_s: float) -> Iterator[bytes]:
        """Yield the frames that arrive until none has for `idle_timeout_s`."""
        self.socket.settimeout(idle_timeout_s)
        with contextlib.suppress(TimeoutError):
            while True:
                yield self.socket.recv(MAX_DATAGRAM_SIZE)

    def receive_frames(self, idle_timeout_s: float = 0.02) -> list[bytes]:
        return list(self.iterate_frames(idle_timeout_s))

    def wait_for_delivery(self, receiver: "Bridge", payload: bytes) -> None:
        """Repeat `payload` until `receiver` gets it; a busy machine may drop single frames."""

        def is_delivered() -> bool:
            self.send_frame(payload)
            return payload in receiver.receive_frames()

        wait_until(is_delivered, f"the delivery of {payload[:20]!r}")


class Device:
    def __init__(self, pool: "LoopbackPool", name: str) -> None:
        self.pool = pool
        self.name = name
        self.state_directory = pool.fleet_directory / "devices" / name
        self.receive_directory = pool.directory / "received" / name

    def start_command(self, command: str, *arguments: object, is_json: bool = True) -> LocalProcess:
        options = [f"--state-dir={self.state_directory}", *(["--json"] if is_json else [])]
        return self.pool.start_process(find_program("roamlink"), command, *options, *arguments)

    def run_command(
        self, command: str, *arguments: object, is_json: bool = True, expected_status: int = 0
    ) -> LocalProcess:
        process = self.start_command(command, *arguments, is_json=is_json)
        if (status := process.wait_for_exit(COMMAND_TIMEOUT_S)) != expected_status:
            raise LabError(f"exit status {status}: {process.command_line}\n{process.read_stderr()}")
        return process

    def start_application(self, *arguments: object) -> LocalProcess:
        """Start a program that uses the library as this device."""
        environment = BINDING_ENVIRONMENT | {"ROAMLINK_STATE_DIR": str(self.state_directory)}
        assignments = [f"{name}={value}" for name, value in environment.items()]
        return self.pool.start_process("env", *assignments, *arguments)

    def start_up(self, *options: object) -> LocalProcess:
        """Start `roamlink up` with `allow_callers`, and wait until the device is registered."""
        process = self.start_command("up", *allow_callers(options))
        process.wait_for_event("registered")
        return process

    def start_receiver(self, *options: object) -> LocalProcess:
        return self.start_up("--receive-dir", self.receive_directory, *options)

    def start_call(self, *arguments: object) -> LocalProcess:
        process = self.start_command("call", *arguments)
        process.wait_for_event("call_connected")
        return process

    def get_status(self) -> Event:
        return self.run_command("status").events[-1]


class LoopbackPool:
    """A fleet of three servers. As a context manager, it kills all of its processes at the end."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.fleet_directory = directory / "fleet"
        self.servers: list[LocalProcess] = []
        self._processes: list[LocalProcess] = []
        self._bridges: list[Bridge] = []
        (directory / "logs").mkdir(parents=True)
        first_port = find_free_ports(SERVER_COUNT * SERVER_PORT_COUNT)
        options = [
            f"--server=server{index}=127.0.0.1:{first_port + index * SERVER_PORT_COUNT}"
            for index in range(SERVER_COUNT)
        ]
        self._run_fleet_command("init", *options)

    def __enter__(self) -> "LoopbackPool":
        return self

    def __exit__(self, *_: object) -> None:
        for process in self._processes:
            process.kill()
            process.close_stdin()
        for bridge in self._bridges:
            bridge.socket.close()

    def start_servers(self) -> None:
        for directory in sorted((self.fleet_directory / "servers").iterdir()):
            self.servers.append(
                self.start_process(find_program("roamlink-server"), "--state-dir", directory)
            )
        wait_until(
            lambda: all(server.get_system_process().connections("udp") for server in self.servers),
            "the servers' sockets",
        )

    def add_device(self, name: str) -> Device:
        self._run_fleet_command("enroll", name)
        return Device(self, name)

    def create_bridge(self) -> Bridge:
        self._bridges.append(Bridge())
        return self._bridges[-1]

    def start_process(self, *arguments: object) -> LocalProcess:
        log_stem = self.directory / "logs" / f"{len(self._processes):03}"
        self._processes.append(LocalProcess(arguments, log_stem))
        return self._processes[-1]

    def _run_fleet_command(self, command: str, *arguments: object) -> None:
        options = [f"--fleet-dir={self.fleet_directory}", *arguments]
        self.start_process(find_program("roamlink"), "fleet", command, *options).wait_for_success()
