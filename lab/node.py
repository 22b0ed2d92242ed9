"""Network namespaces, and the links that attach hosts to networks."""

from __future__ import annotations

import re
import time
from collections.abc import Sequence
from ipaddress import IPv4Interface, IPv6Interface, ip_network
from pathlib import Path
from typing import TYPE_CHECKING

from lab.capture import CapturedPacket, read_capture
from lab.link_profile import LinkProfile
from lab.process import DEFAULT_TIMEOUT_S, Process
from lab.sandbox import Counters, Direction, Port, Sandbox

if TYPE_CHECKING:
    from lab.network import Network

MAC_ADDRESS = "02:00:00:00:00:01"
"""Every device has this address and ARP off, so that the emulator switches on IP addresses."""
FIRST_ROUTE_METRIC = 100

Address = IPv4Interface | IPv6Interface


def _check_name(name: str) -> None:
    if not re.fullmatch(r"\w[\w.-]*", name, re.ASCII):
        raise ValueError(f"name must consist of letters, digits, '_', '.' and '-', got {name!r}")


def fail_links(sandbox: Sandbox, links: Sequence[Link], directions: Direction) -> float:
    """Set the failed directions of all `links` at one instant, and return that instant."""
    for link in links:
        link.port.failed_directions = directions
    return sandbox.configure_ports(*(link.port for link in links))


class Node:
    """A network namespace."""

    def __init__(self, sandbox: Sandbox, name: str) -> None:
        _check_name(name)
        self.sandbox = sandbox
        self.name = name
        # A new namespace inherits the machine's IPv4 settings.
        sandbox.run_script(f"""
            ip netns add {name}
            nsenter --net=/run/netns/{name} sh -ec 'ip link set lo up; cd /proc/sys/net
                echo 0 | tee ipv4/conf/all/rp_filter ipv4/conf/default/rp_filter ipv4/ip_forward \
                    ipv6/conf/default/accept_ra
                echo 1 > ipv6/conf/default/addr_gen_mode'
        """)

    def run_script(self, script: str) -> str:
        """Run a shell script, such as `ip` or `nft` commands, and return its stdout."""
        return self.sandbox.run_script(script, self.name)

    def start_process(
        self, *arguments: object, clock_offset_s: int = 0, is_stdout_file: bool = False
    ) -> Process:
        """Start a program whose monotonic clocks are `clock_offset_s` ahead of the true clock."""
        return self.sandbox.start_process(
            self.name, list(map(str, arguments)), clock_offset_s, is_stdout_file=is_stdout_file
        )

    def run_process(self, *arguments: object, timeout_s: float = DEFAULT_TIMEOUT_S) -> Process:
        """Run a program to its end. Raises unless it exits with status 0."""
        process = self.start_process(*arguments)
        process.close_stdin()
        process.wait_for_success(timeout_s)
        return process

    def is_udp_port_bound(self, port: int) -> bool:
        return bool(self.run_script(f"ss -Hlun sport = :{port}"))

    def create_device(self, name: str) -> Port:
        """Create the device `name`, down, as a veth pair whose other end is the emulator's."""
        _check_name(name)
        port = self.sandbox.create_port()
        # Without offloads the emulator sees what a radio sends: single packets with checksums.
        self.sandbox.run_script(f"""
            ip link add {port.device} up type veth \
                peer name {name} address {MAC_ADDRESS} arp off netns {self.name}
            nsenter --net=/run/netns/{self.name} \
                ethtool -K {name} tx off tso off tx-udp-segmentation off tx-gso-list off
        """)
        return port


class Host(Node):
    """A phone or a server machine. Its first link has the preferred default route."""

    def __init__(self, sandbox: Sandbox, name: str) -> None:
        super().__init__(sandbox, name)
        self.links: dict[str, Link] = {}

    @property
    def wifi(self) -> Link:
        return self.links["wlan0"]

    @property
    def lte(self) -> Link:
        return self.links["lte0"]

    @property
    def mesh(self) -> Link:
        return self.links["mesh0"]

    @property
    def wired(self) -> Link:
        return self.links["eth0"]

    def add_link(
        self,
        name: str,
        network: Network,
        profile: LinkProfile | None = None,
        *,
        host_number: int | None = None,
    ) -> Link:
        """Add the interface `name` on `network`, also while programs run."""
        link = Link(self, name, route_metric=FIRST_ROUTE_METRIC + len(self.links))
        self.links[name] = link
        link.attach(network, profile, host_number=host_number)
        return link

    def add_links(
        self,
        *,
        wifi: Network | None,
        lte: Network | None,
        mesh: Network | None,
        wired: Network | None,
    ) -> None:
        for name, network in {"eth0": wired, "wlan0": wifi, "lte0": lte, "mesh0": mesh}.items():
            if network is not None:
                self.add_link(name, network)


class Link:
    """An interface of a host. Each method that changes it returns the true time of the change."""

    def __init__(self, host: Host, name: str, route_metric: int) -> None:
        self.host = host
        self.name = name
        self.route_metric = route_metric
        self.network: Network | None = None
        self.addresses: list[Address] = []
        self.port = host.create_device(name)

    @property
    def ipv4(self) -> str:
        return self._get_address(4)

    @property
    def ipv6(self) -> str:
        return self._get_address(6)

    def fail(self, directions: Direction = Direction.BOTH) -> float:
        """Drop packets, also those in flight, with no signal to the host."""
        return fail_links(self.host.sandbox, [self], directions)

    def restore(self) -> float:
        """Undo `fail`."""
        return self.fail(Direction.NONE)

    def flap(self, *, down_s: float, up_s: float, count: int, is_signalled: bool = False) -> float:
        """Fail and restore the link `count` times. Blocks meanwhile."""
        start_time = time.monotonic()
        for _ in range(count):
            if is_signalled:
                self.set_down()
            else:
                self.fail()
            time.sleep(down_s)
            if is_signalled:
                self.set_up()
            else:
                self.restore()
            time.sleep(up_s)
        return start_time

    def set_down(self) -> float:
        """Take the interface down and remove its addresses, so that the host gets link events."""
        return self._run_ip_commands(
            [f"link set {self.name} down", f"address flush dev {self.name}"]
        )

    def set_up(self) -> float:
        """Undo `set_down`, with the same addresses and routes."""
        commands = [f"link set {self.name} up"]
        commands += [f"address replace {address} dev {self.name}" for address in self.addresses]
        commands += [
            f"route replace default via {gateway} dev {self.name} metric {self.route_metric} onlink"
            for gateway in (self.network.gateways if self.network else [])
        ]
        return self._run_ip_commands(commands)

    def attach(
        self,
        network: Network,
        profile: LinkProfile | None = None,
        *,
        host_number: int | None = None,
    ) -> float:
        """Join `network` with new addresses, and end any failure. It may be the current network."""
        if self.network is not None:
            self.set_down()
            self.network.links.remove(self)
        self.network = network
        network.links.append(self)
        self.addresses = network.allocate_addresses(host_number)
        self.port.segment = network.name
        self.port.routes = [ip_network(address.ip) for address in self.addresses]
        self.port.is_isolated = network.has_client_isolation
        self.port.has_multicast = network.has_multicast
        self.port.failed_directions = Direction.NONE
        self.set_profile(profile or network.profile)
        return self.set_up()

    def take_over_address(self, network: Network) -> float:
        """Give the public IPv4 address of `network` to this link, which must be on the Internet.

        `network` silently gets a new address, and this link receives all that goes to the old one.
        """
        address = IPv4Interface(network.public_address)
        self.addresses.append(address)
        self.set_up()
        self.port.routes.append(address.network)
        return network.rebind_nat(change_address=True, new_owner=self.port)

    def set_profile(self, profile: LinkProfile, directions: Direction = Direction.BOTH) -> float:
        if Direction.UPLINK in directions:
            self.port.uplink = profile
        if Direction.DOWNLINK in directions:
            self.port.downlink = profile
        return self._apply_port()

    def block_udp(self) -> float:
        self.port.is_udp_blocked = True
        return self._apply_port()

    def unblock_udp(self) -> float:
        self.port.is_udp_blocked = False
        return self._apply_port()

    def get_counters(self) -> Counters:
        return self.host.sandbox.get_statistics().counters[self.port.device]

    def start_capture(self) -> Path:
        """Record this link's packets from now on, and return the path of the pcap file."""
        path = self.host.sandbox.output_directory / f"{self.host.name}-{self.name}.pcap"
        self.port.capture_path = str(path)
        self._apply_port()
        return path

    def read_capture(self) -> list[CapturedPacket]:
        """Return the packets since `start_capture`."""
        self.host.sandbox.get_statistics()
        return read_capture(Path(self.port.capture_path))

    def _get_address(self, version: int) -> str:
        return next(str(address.ip) for address in self.addresses if address.version == version)

    def _apply_port(self) -> float:
        return self.host.sandbox.configure_ports(self.port)

    def _run_ip_commands(self, commands: list[str]) -> float:
        start_time = time.monotonic()
        batch = "\n".join(commands)
        self.host.run_script(f"ip -batch - <<END\n{batch}\nEND")
        return start_time
