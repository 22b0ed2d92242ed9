"""The namespaces that contain a lab, and the link emulator that is their first process."""

import contextlib
import enum
import itertools
import json
import os
import subprocess
import threading
from collections.abc import Sequence
from dataclasses import asdict, dataclass, field
from ipaddress import IPv4Network, IPv6Network
from pathlib import Path
from typing import Any

import psutil

from lab.errors import LabError
from lab.link_profile import UNSHAPED, LinkProfile
from lab.process import Process

BUILD_DIRECTORY = Path(
    os.environ.get("ROAMLINK_BUILD_DIR", Path(__file__).resolve().parent.parent / "build")
).resolve()

Prefix = IPv4Network | IPv6Network


def find_program(name: str) -> Path:
    path = BUILD_DIRECTORY / "bin" / name
    if not path.is_file():
        raise LabError(f"{path} does not exist; run `make build` or set ROAMLINK_BUILD_DIR")
    return path


class Direction(enum.Flag):
    """UPLINK carries what a device sends, and DOWNLINK what it receives."""

    NONE = 0
    UPLINK = enum.auto()
    DOWNLINK = enum.auto()
    BOTH = UPLINK | DOWNLINK


@dataclass
class Port:
    """The emulator's side of a device. See `PortConfig` in native/packet_switch.h."""

    device: str
    segment: str = ""
    routes: list[Prefix] = field(default_factory=list)
    is_isolated: bool = False
    has_multicast: bool = False
    uplink: LinkProfile = UNSHAPED
    downlink: LinkProfile = UNSHAPED
    failed_directions: Direction = Direction.NONE
    is_udp_blocked: bool = False
    capture_path: str = ""

    def encode_config(self) -> dict[str, object]:
        def encode_conditions(profile: LinkProfile, direction: Direction) -> dict[str, object]:
            is_failed = direction in self.failed_directions
            return asdict(profile) | {"is_failed": is_failed, "is_udp_blocked": self.is_udp_blocked}

        return {
            "device": self.device,
            "segment": self.segment,
            "routes": [
                {"address": list(route.network_address.packed), "prefix_length": route.prefixlen}
                for route in self.routes
            ],
            "is_isolated": self.is_isolated,
            "has_multicast": self.has_multicast,
            "uplink": encode_conditions(self.uplink, Direction.UPLINK),
            "downlink": encode_conditions(self.downlink, Direction.DOWNLINK),
            "capture_path": self.capture_path,
        }


@dataclass(frozen=True)
class Counters:
    """IP packets and bytes at a device: sent before any loss, received after it."""

    sent_packets: int
    sent_bytes: int
    received_packets: int
    received_bytes: int


@dataclass(frozen=True)
class PortLoss:
    """The entry times of the first and the last packet that `loss_ratio` dropped."""

    device: str
    is_uplink: bool
    start_time: float
    end_time: float


@dataclass(frozen=True)
class Statistics:
    time: float
    counters: dict[str, Counters]
    """By `Port.device`."""
    losses: list[PortLoss]
    """Since the previous sample."""
    overflow_count: int
    """Packets that the emulator lost because it could not keep up."""
    max_lag_ms: float
    """The longest time by which the emulator was late for a packet, since the previous sample."""


class Sandbox:
    """Private PID, mount and network namespaces, in a user namespace unless run as root.

    The emulator exits when its stdin closes, so also when this process is killed. The kernel then
    kills every process of the lab and frees its namespaces, whose names are on a private tmpfs.
    """

    def __init__(self, output_directory: Path, seed: int) -> None:
        self.output_directory = output_directory
        self.processes: list[Process] = []
        self.file_output_commands: set[str] = set()
        """The subcommands, such as "up", whose `Process` has `is_stdout_file`."""
        self._lock = threading.Lock()
        self._port_numbers = itertools.count()
        self._process_numbers = itertools.count()
        self._log_directory = output_directory / "logs"
        self._log_directory.mkdir(parents=True, exist_ok=True)
        is_root = os.geteuid() == 0
        self._emulator = subprocess.Popen(
            [
                "unshare",
                *([] if is_root else ["--map-root-user"]),
                *["--net", "--pid", "--mount-proc", "--kill-child"],
                find_program("roamlink-lab-emulator"),
                str(seed),
            ],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
            start_new_session=True,
        )
        self.configure_ports()
        self.process_id: int = psutil.Process(self._emulator.pid).children()[0].pid
        """Of the emulator, as seen from outside the lab."""
        target = f"--target={self.process_id}"
        self._enter_user = [] if is_root else ["nsenter", target, "-U", "--preserve-credentials"]
        self._enter_others = ["nsenter", target, "--mount", "--pid", "--net", "--wd=."]
        # Only root has ip, nft and ethtool on its default PATH.
        self._enter_others += ["env", f"PATH={os.environ['PATH']}:/usr/sbin:/sbin"]
        self.run_script(
            "mount -t tmpfs lab /run\necho 1 > /proc/sys/net/ipv6/conf/default/disable_ipv6"
        )

    def close(self) -> None:
        if self._emulator.returncode is not None:
            return
        with self._lock, contextlib.suppress(BrokenPipeError):
            assert self._emulator.stdin is not None
            self._emulator.stdin.close()
            self._emulator.stdin = None
        for process in self.processes:
            process.resume()
            process.wait_for_exit()
            process.close_stdin()
        self._emulator.communicate()

    def create_port(self) -> Port:
        return Port(f"port{next(self._port_numbers)}")

    def configure_ports(self, *ports: Port) -> float:
        """Apply the state of `ports` at one instant, and return that instant."""
        return float(self._send_request(ports, include_statistics=False)["time"])

    def get_statistics(self) -> Statistics:
        """Also flushes the packet captures."""
        reply = self._send_request([], include_statistics=True)
        counters = {device: Counters(**values) for device, values in reply.pop("counters").items()}
        losses = [PortLoss(**values) for values in reply.pop("losses")]
        return Statistics(counters=counters, losses=losses, **reply)

    def run_script(self, script: str, namespace: str | None = None) -> str:
        """Run a shell script in a node's `namespace` or the emulator's, and return its stdout."""
        enter_node = [] if namespace is None else ["nsenter", f"--net=/run/netns/{namespace}"]
        result = subprocess.run(
            [*self._enter_user, *self._enter_others, *enter_node, "sh", "-ec", script],
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            check=False,
        )
        if result.returncode != 0:
            raise LabError(f"script failed in {namespace or 'the lab'}: {result.stderr}\n{script}")
        return result.stdout

    def start_process(
        self,
        namespace: str,
        arguments: Sequence[str],
        clock_offset_s: int,
        *,
        is_stdout_file: bool = False,
    ) -> Process:
        offsets = [f"--monotonic={clock_offset_s}", f"--boottime={clock_offset_s}"]
        # The time namespace comes before nsenter's fork, since only children enter it.
        shift_clock = ["unshare", "--time", *offsets] if clock_offset_s else []
        enter_node = ["ip", "netns", "exec", namespace]
        log_name = f"{next(self._process_numbers):03}-{namespace}-{Path(arguments[0]).name}"
        process = Process(
            [*self._enter_user, *shift_clock, *self._enter_others, *enter_node],
            arguments,
            self._log_directory / log_name,
            is_stdout_file=is_stdout_file
            or not self.file_output_commands.isdisjoint(arguments[1:2]),
        )
        self.processes.append(process)
        return process

    def _send_request(self, ports: Sequence[Port], *, include_statistics: bool) -> dict[str, Any]:
        configs = [port.encode_config() for port in ports]
        request = json.dumps({"ports": configs, "include_statistics": include_statistics})
        with self._lock:
            emulator = self._emulator
            if emulator.stdin is None or emulator.returncode is not None:
                raise LabError("the lab is closed")
            assert emulator.stdout is not None
            with contextlib.suppress(BrokenPipeError):
                print(request, file=emulator.stdin, flush=True)
            if not (line := emulator.stdout.readline()):
                raise LabError(
                    f"the link emulator exited: {emulator.communicate()[1].strip()} "
                    "(the lab needs root or unprivileged user namespaces)"
                )
        reply: dict[str, Any] = json.loads(line)
        return reply
