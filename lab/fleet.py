"""The product in a lab: servers, phones and calls, driven through the real commands."""

import itertools
import random
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

from lab.errors import LabError
from lab.network import Network
from lab.node import Host
from lab.process import DEFAULT_TIMEOUT_S, Event, Process, wait_until
from lab.sandbox import Sandbox, find_program
from lab.testbed import Lab
from lab.voice import Stream, VoiceProbe

SERVER_PORT = 7400
ZONE_COUNT = 3
ANSWER_BRIDGE_PORT = 5004
"""The LISTEN port of `roamlink up`. Each outgoing call takes the next free pair of ports."""
MAX_CLOCK_OFFSET_S = 1_000_000


def _format_bridge(listen_port: int) -> str:
    return f"--udp-bridge=127.0.0.1:{listen_port}=127.0.0.1:{listen_port + 1}"


def allow_callers(options: Sequence[object]) -> list[object]:
    """Let the whole fleet hear the bridge or input of `up`, unless `options` name the callers."""
    names = {str(option).partition("=")[0] for option in options}
    needs_option = "--allow-caller" not in names and names & {"--udp-bridge", "--input"}
    return [*options, *(["--allow-caller=*"] if needs_option else [])]


class Device(Host):
    """A host that runs one long-lived program of the product on a state directory."""

    def __init__(self, sandbox: Sandbox, name: str, state_directory: Path) -> None:
        super().__init__(sandbox, name)
        self.state_directory = state_directory
        self.clock_offset_s = random.Random(name).randrange(1, MAX_CLOCK_OFFSET_S)
        """No two devices share a monotonic clock, as in the field."""
        self._process: Process | None = None

    @property
    def process(self) -> Process:
        """The most recent `roamlink up` or `roamlink-server`."""
        if self._process is None:
            raise LabError(f"{self.name} was not started")
        return self._process

    def start_program(self, program: str, *arguments: object) -> Process:
        return self.start_process(
            find_program(program), *arguments, clock_offset_s=self.clock_offset_s
        )


class Server(Device):
    def start(self, *options: object) -> None:
        """Start `roamlink-server`, also again after a kill, and wait until its port is bound."""
        self._process = self.start_program(
            "roamlink-server", "--state-dir", self.state_directory, *options
        )

        def is_listening() -> bool:
            if not self.process.is_running:
                raise LabError(f"{self.name} exited: {self.process.stderr_path.read_text()}")
            return self.is_udp_port_bound(SERVER_PORT)

        wait_until(is_listening, f"{self.name} to bind port {SERVER_PORT}")


@dataclass(frozen=True)
class Call:
    process: Process
    """The caller's `roamlink call`."""
    forward: Stream
    """From the caller to the callee."""
    backward: Stream

    @property
    def streams(self) -> tuple[Stream, Stream]:
        return self.forward, self.backward

    def start_talking(self) -> None:
        for stream in self.streams:
            stream.sender.start_talking()

    def stop_talking(self) -> None:
        for stream in self.streams:
            stream.sender.stop_talking()

    def wait_for_audio(self, timeout_s: float = DEFAULT_TIMEOUT_S) -> None:
        """Wait until new frames arrive in both directions."""
        for stream in self.streams:
            stream.wait_for_audio(timeout_s=timeout_s)

    def get_violations(self) -> dict[str, dict[str, int]]:
        """Return `StreamReport.get_violations` of each stream that has any."""
        return {
            stream.name: violations
            for stream in self.streams
            if stream.sender.get_frames("sent")
            and (violations := stream.get_report().get_violations())
        }

    def hang_up(self) -> None:
        self.process.terminate()
        for stream in self.streams:
            stream.sender.process.close_stdin()
            stream.sender.process.wait_for_success()


class Phone(Device):
    def __init__(self, sandbox: Sandbox, name: str, state_directory: Path) -> None:
        super().__init__(sandbox, name, state_directory)
        self.receive_directory = sandbox.output_directory / "received" / name
        self.receive_directory.mkdir(parents=True)
        self.voice_payload_path: Path | None = None
        """What this phone says in calls; see `lab.speech`."""
        self.voice_padding_size = 0
        self._bridge_ports = itertools.count(ANSWER_BRIDGE_PORT + 2, 2)

    def start(self, *options: object, wait_for: str = "registered") -> None:
        """Start `roamlink up`, also again after a kill, and wait for the event `wait_for`."""
        self._process = self.start_command(
            "up",
            f"--receive-dir={self.receive_directory}",
            *allow_callers([_format_bridge(ANSWER_BRIDGE_PORT), *options]),
        )
        self._process.wait_for_event(wait_for)

    def start_command(self, command: str, *arguments: object) -> Process:
        """Start `roamlink COMMAND --state-dir ... --json ARGUMENTS...`."""
        return self.start_program(
            "roamlink", command, "--state-dir", self.state_directory, "--json", *arguments
        )

    def run_command(self, command: str, *arguments: object) -> Event:
        """Run a command such as `lookup` successfully, and return its last JSON line."""
        process = self.start_command(command, *arguments)
        process.close_stdin()
        process.wait_for_success()
        return process.events[-1]

    def get_peer_status(self, peer: "Phone") -> dict[str, Any]:
        """Return the entry of `peer` in `roamlink status`."""
        statuses: list[dict[str, Any]] = self.run_command("status")["peers"]
        for status in statuses:
            if status["name"] == peer.name:
                return status
        raise LabError(f"{self.name} has no connection to {peer.name}")

    def wait_for_path(
        self, peer: "Phone", *, is_relayed: bool | None = None, **fields: str
    ) -> None:
        """Wait for a leased path to `peer` whose `roamlink status` entry has `fields`."""

        def has_path() -> bool:
            return any(
                path["has_lease"]
                and fields.items() <= path.items()
                and is_relayed in (None, path["kind"] == "relay")
                for path in self.get_peer_status(peer)["paths"]
            )

        wait_until(has_path, f"a path from {self.name} with is_relayed={is_relayed} and {fields}")

    def start_call(
        self,
        peer: "Phone",
        *options: object,
        is_talking: bool = True,
        timeout_s: float = DEFAULT_TIMEOUT_S,
    ) -> Call:
        """Call `peer`, with a voice probe at each end, and wait until the call is connected.

        A phone has one bridge for incoming calls, so it can be the callee of one call at a time.
        """
        bridge_port = next(self._bridge_ports)
        caller = self.start_probe(bridge_port)
        callee = peer.start_probe()
        process = self.start_command("call", peer.name, _format_bridge(bridge_port), *options)
        process.wait_for_event("call_connected", timeout_s=timeout_s)
        call = Call(process, Stream(caller, callee), Stream(callee, caller))
        if is_talking:
            call.start_talking()
        return call

    def start_group_call(self, members: list["Phone"], speakers: list["Phone"]) -> list[Stream]:
        """Open a group call, start `speakers`, and return their streams to each other member."""
        bridge_port = next(self._bridge_ports)
        probes = {self: self.start_probe(bridge_port)} | {m: m.start_probe() for m in members}
        self.start_command("call", *(m.name for m in members), _format_bridge(bridge_port))
        for phone, peer in itertools.permutations(probes, 2):
            wait_until(partial(phone.has_call, peer), f"a call of {phone.name} with {peer.name}")
        stream_ids = frozenset(probes[speaker].stream_id for speaker in speakers)
        for speaker in speakers:
            probes[speaker].start_talking()
        return [
            Stream(probes[speaker], probe, stream_ids - {probes[speaker].stream_id})
            for speaker in speakers
            for listener, probe in probes.items()
            if listener is not speaker
        ]

    def has_call(self, peer: "Phone") -> bool:
        return any(
            status["name"] == peer.name and status["state"] == "connected" and status["calls"]
            for status in self.run_command("status")["peers"]
        )

    def start_transfer(self, peer: "Phone", *paths: Path) -> Process:
        """Start `roamlink send`. The files arrive in `peer.receive_directory`."""
        return self.start_command("send", peer.name, *paths)

    def start_probe(self, bridge_port: int = ANSWER_BRIDGE_PORT) -> VoiceProbe:
        """Start the application behind the UDP bridge that listens on `bridge_port`."""
        return VoiceProbe(
            self,
            bridge_port + 1,
            bridge_port,
            payload_path=self.voice_payload_path,
            padding_size=self.voice_padding_size,
        )


class Fleet:
    """A fleet whose servers are on the lab's Internet. `start_servers` starts them."""

    def __init__(
        self,
        lab: Lab,
        server_count: int = 3,
        *,
        use_ipv6: bool = False,
        tls_port: int | None = None,
        get_hosts: Callable[[list[Server]], list[str]] | None = None,
    ) -> None:
        """`get_hosts` returns host names for the servers, in place of their addresses."""
        self.lab = lab
        self.directory = lab.output_directory / "fleet"
        self.servers: list[Server] = []
        for index in range(server_count):
            name = f"server{index + 1}"
            server = Server(lab.sandbox, name, self.directory / "servers" / name)
            server.add_link("eth0", lab.internet)
            self.servers.append(server)
        hosts = [f"[{each.wired.ipv6}]" if use_ipv6 else each.wired.ipv4 for each in self.servers]
        tls_option = f",tls_port={tls_port}" if tls_port else ""
        options = [
            f"--server={self.servers[index].name}={host}:{SERVER_PORT}"
            f",zone=zone{index % ZONE_COUNT}{tls_option}"
            for index, host in enumerate(get_hosts(self.servers) if get_hosts else hosts)
        ]
        self.run_command("init", *options)

    def run_command(self, command: str, *arguments: object) -> Process:
        """Run `roamlink fleet COMMAND --fleet-dir ... ARGUMENTS...` successfully."""
        return self.servers[0].run_process(
            find_program("roamlink"), "fleet", command, "--fleet-dir", self.directory, *arguments
        )

    def start_servers(self) -> None:
        for server in self.servers:
            server.start()

    def add_phone(
        self,
        name: str,
        *,
        wifi: Network | None = None,
        lte: Network | None = None,
        mesh: Network | None = None,
        wired: Network | None = None,
        start: bool = True,
    ) -> Phone:
        """Enroll a phone with links on the given networks. With `start`, wait for its record."""
        phone = Phone(self.lab.sandbox, name, self.directory / "devices" / name)
        phone.add_links(wifi=wifi, lte=lte, mesh=mesh, wired=wired)
        self.run_command("enroll", name)
        if start:
            phone.start()
        return phone
