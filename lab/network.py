"""Access networks: a switched segment, usually behind a router with an nftables NAT."""

import enum
import itertools
import time
from collections.abc import Iterator
from ipaddress import IPv4Address, IPv4Network, IPv6Address, IPv6Network, ip_interface, ip_network

from lab.link_profile import LinkProfile
from lab.node import Address, Link, Node, fail_links
from lab.sandbox import Direction, Port, Prefix, Sandbox

INTERNET_SEGMENT = "internet"
GATEWAY_HOST_NUMBER = 1
FIRST_HOST_NUMBER = 10
LINK_LOCAL_SUBNET = IPv6Network("fe80::/64")
REBIND_PORT_RANGES = ("10000-19999", "20000-29999")
"""Disjoint, and below the ephemeral ports that a port-preserving NAT keeps at first."""


class Nat(enum.Enum):
    NONE = "none"
    """Public addresses and no firewall."""
    PORT_PRESERVING = "port-preserving"
    """One mapping for all destinations, filtered by address and port."""
    SYMMETRIC = "symmetric"
    """A random port for each destination."""


class Router(Node):
    """Joins a segment to the Internet. With a NAT, it also filters inbound IPv6."""

    def __init__(
        self,
        sandbox: Sandbox,
        segment: str,
        subnets: list[Prefix],
        public_addresses: Iterator[IPv4Address],
        *,
        nat: Nat,
        mapping_timeout_s: int,
        drops_unsolicited_input: bool,
    ) -> None:
        super().__init__(sandbox, f"{segment}-router")
        self.nat = nat
        self.lan_port = self.create_device("lan")
        self.wan_port = self.create_device("wan")
        self.public_address = next(public_addresses)
        self._public_addresses = public_addresses
        self._port_ranges = itertools.cycle(REBIND_PORT_RANGES)
        self._input_policy = "drop" if drops_unsolicited_input else "accept"
        public_subnets = [subnet for subnet in subnets if subnet.version == 6 or nat is Nat.NONE]
        self.lan_port.segment = segment
        self.lan_port.routes = [IPv4Network("0.0.0.0/0"), IPv6Network("::/0")]
        self.wan_port.segment = INTERNET_SEGMENT
        self.wan_port.routes = [ip_network(self.public_address), *public_subnets]
        lan_addresses = "\n".join(
            f"address add {subnet[GATEWAY_HOST_NUMBER]}/{subnet.prefixlen} dev lan"
            for subnet in subnets
        )
        self.run_script(f"""
            ip -batch - <<END
                link set lan up
                link set wan up
                {lan_addresses}
                address add {self.public_address} dev wan
                route add 0.0.0.0/0 dev wan
                route add ::/0 dev wan\nEND
            cd /proc/sys/net
            echo 1 | tee ipv4/ip_forward ipv6/conf/all/forwarding
            echo {mapping_timeout_s} | tee netfilter/nf_conntrack_udp_timeout*
            {self._format_nat_script(port_range=None)}
        """)
        sandbox.configure_ports(self.lan_port, self.wan_port)

    def rebind_nat(self, *, change_address: bool, new_owner: Port | None) -> float:
        if self.nat is Nat.NONE:
            raise ValueError(f"{self.name} has no NAT to rebind")
        if not change_address:
            # A port-preserving NAT would choose the same port again, so it gets a new port range.
            self.run_script(self._format_nat_script(next(self._port_ranges)))
            change_time = time.monotonic()
            self.run_script("conntrack --flush")
            return change_time
        old_address, self.public_address = self.public_address, next(self._public_addresses)
        # Existing mappings keep the old address until the flush, so this step is not yet visible.
        add_address = f"ip address add {self.public_address} dev wan"
        self.run_script(f"{add_address}\n{self._format_nat_script(port_range=None)}")
        self.wan_port.routes[0] = ip_network(self.public_address)
        ports = [self.wan_port, new_owner] if new_owner else [self.wan_port]
        change_time = self.sandbox.configure_ports(*ports)
        self.run_script(f"conntrack --flush\nip address del {old_address}/32 dev wan")
        return change_time

    def move_to_subnet(self, subnet: IPv4Network) -> None:
        """Take the public address from `subnet`, now and at later rebinds."""
        self._public_addresses = iter(subnet.hosts())
        self.rebind_nat(change_address=True, new_owner=None)

    def _format_nat_script(self, port_range: str | None) -> str:
        if self.nat is Nat.NONE:
            return ""
        target = f"{self.public_address}:{port_range}" if port_range else self.public_address
        flags = "fully-random" if self.nat is Nat.SYMMETRIC else ""
        return f"""nft -f - <<END
            flush ruleset
            table inet router {{
                chain input {{ type filter hook input priority 0; policy {self._input_policy}; }}
                chain forward {{
                    type filter hook forward priority 0; policy drop;
                    iifname lan oifname wan accept
                    ct state established,related accept
                }}
                chain postrouting {{
                    type nat hook postrouting priority srcnat;
                    oifname wan meta l4proto {{ udp, tcp }} snat ip to {target} {flags}
                    oifname wan snat ip to {self.public_address}
                }}
            }}\nEND"""


class Network:
    """An access point, a tower, a mesh or the Internet. `Lab` creates them.

    Each method that changes it returns the true time of the change.
    """

    def __init__(
        self,
        sandbox: Sandbox,
        name: str,
        subnets: list[Prefix],
        profile: LinkProfile,
        *,
        router: Router | None = None,
        has_multicast: bool = False,
        has_client_isolation: bool = False,
    ) -> None:
        self.name = name
        self.subnets = subnets
        self.profile = profile
        """The default profile of each attached link."""
        self.has_multicast = has_multicast
        self.has_client_isolation = has_client_isolation
        self.links: list[Link] = []
        self._sandbox = sandbox
        self._router = router
        self._host_numbers = itertools.count(FIRST_HOST_NUMBER)

    @property
    def router(self) -> Router:
        if self._router is None:
            raise ValueError(f"network {self.name!r} has no router")
        return self._router

    @property
    def public_address(self) -> str:
        return str(self.router.public_address)

    @property
    def gateways(self) -> list[IPv4Address | IPv6Address]:
        has_default_route = self._router is not None or self.name == INTERNET_SEGMENT
        return [subnet[GATEWAY_HOST_NUMBER] for subnet in self.subnets if has_default_route]

    def allocate_addresses(self, host_number: int | None) -> list[Address]:
        host_number = host_number or next(self._host_numbers)
        has_ipv6 = any(subnet.version == 6 for subnet in self.subnets)
        subnets = [*self.subnets, LINK_LOCAL_SUBNET] if has_ipv6 else self.subnets
        return [ip_interface(f"{subnet[host_number]}/{subnet.prefixlen}") for subnet in subnets]

    def fail(self, directions: Direction = Direction.BOTH) -> float:
        """Fail every attached link silently, at one instant."""
        return fail_links(self._sandbox, self.links, directions)

    def restore(self) -> float:
        """Undo `fail`."""
        return self.fail(Direction.NONE)

    def fail_backhaul(self) -> float:
        """Cut the network from the Internet. Its hosts still reach each other."""
        self.router.wan_port.failed_directions = Direction.BOTH
        return self._sandbox.configure_ports(self.router.wan_port)

    def restore_backhaul(self) -> float:
        self.router.wan_port.failed_directions = Direction.NONE
        return self._sandbox.configure_ports(self.router.wan_port)

    def set_backhaul_profile(self, profile: LinkProfile) -> float:
        """Shape the connection to the Internet, which all hosts of the network share."""
        self.router.wan_port.uplink = self.router.wan_port.downlink = profile
        return self._sandbox.configure_ports(self.router.wan_port)

    def rebind_nat(self, *, change_address: bool = False, new_owner: Port | None = None) -> float:
        """Silently replace every mapping by one with a new port or a new public address.

        The state of `new_owner` is applied at the same instant.
        """
        return self.router.rebind_nat(change_address=change_address, new_owner=new_owner)
