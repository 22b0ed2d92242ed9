"""A lab: hosts and networks with no route to the outside."""

import itertools
from collections.abc import Iterable
from ipaddress import IPv4Address, IPv4Network, IPv6Network
from pathlib import Path
from typing import Self

from lab.link_profile import LTE, MESH, WIFI, WIRED, LinkProfile
from lab.network import INTERNET_SEGMENT, Nat, Network, Router
from lab.node import Host, Link, fail_links
from lab.sandbox import Direction, Prefix, Sandbox, Statistics


class Lab:
    """Creates networks and hosts. Closing it ends all their processes.

    Logs and captures go to `output_directory`. `seed` determines jitter and loss. Labs that are
    joined need disjoint `public_addresses` for their NATs, and disjoint network numbers, which
    select the IPv6 subnets.
    """

    def __init__(
        self,
        output_directory: Path,
        *,
        seed: int = 1,
        public_addresses: Iterable[IPv4Address] | None = None,
        first_network_number: int = 1,
    ) -> None:
        self.output_directory = output_directory.resolve()
        self.sandbox = Sandbox(self.output_directory, seed)
        # Public addresses are from the ranges for documentation and benchmarks.
        self._public_addresses = iter(public_addresses or IPv4Network("198.18.0.0/16").hosts())
        self._public_subnets = IPv4Network("198.19.0.0/16").subnets(new_prefix=24)
        self._private_subnets = IPv4Network("10.0.0.0/8").subnets(new_prefix=24)
        self._network_numbers = itertools.count(first_network_number)
        subnets: list[Prefix] = [IPv4Network("203.0.113.0/24"), IPv6Network("2001:db8::/64")]
        self.internet = Network(self.sandbox, INTERNET_SEGMENT, subnets, WIRED)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        self.sandbox.close()

    def add_wifi(
        self,
        nat: Nat = Nat.PORT_PRESERVING,
        profile: LinkProfile = WIFI,
        *,
        ipv4: bool = True,
        ipv6: bool = False,
        subnet: str | None = None,
        has_client_isolation: bool = False,
        mapping_timeout_s: int = 30,
        drops_unsolicited_input: bool = True,
        name: str = "wifi",
    ) -> Network:
        """Add an access point. Its NAT does not hairpin.

        `subnet` sets the private IPv4 subnet, so that two networks can overlap. Without
        `drops_unsolicited_input`, a packet that arrives before the mapping exists makes the NAT
        choose another port, which defeats hole punching.
        """
        number = next(self._network_numbers)
        name = f"{name}{number}"
        subnets: list[Prefix] = []
        if ipv4:
            ipv4_subnets = self._public_subnets if nat is Nat.NONE else self._private_subnets
            subnets.append(IPv4Network(subnet) if subnet else next(ipv4_subnets))
        if ipv6:
            subnets.append(IPv6Network(f"2001:db8:{number}::/64"))
        router = Router(
            self.sandbox,
            name,
            subnets,
            self._public_addresses,
            nat=nat,
            mapping_timeout_s=mapping_timeout_s,
            drops_unsolicited_input=drops_unsolicited_input,
        )
        return Network(
            self.sandbox,
            name,
            subnets,
            profile,
            router=router,
            has_multicast=not has_client_isolation,
            has_client_isolation=has_client_isolation,
        )

    def add_lte(
        self,
        nat: Nat = Nat.PORT_PRESERVING,
        profile: LinkProfile = LTE,
        *,
        ipv4: bool = True,
        ipv6: bool = False,
    ) -> Network:
        """Add a tower. Its phones have no multicast and no direct path to each other."""
        return self.add_wifi(
            nat, profile, ipv4=ipv4, ipv6=ipv6, has_client_isolation=True, name="lte"
        )

    def add_mesh(
        self, profile: LinkProfile = MESH, *, ipv4: bool = True, ipv6: bool = False
    ) -> Network:
        """Add a mesh segment, which has multicast and no route to the Internet."""
        number = next(self._network_numbers)
        subnets: list[Prefix] = [next(self._private_subnets)] if ipv4 else []
        if ipv6:
            subnets.append(IPv6Network(f"fd00:{number}::/64"))
        return Network(self.sandbox, f"mesh{number}", subnets, profile, has_multicast=True)

    def add_host(
        self,
        name: str,
        *,
        wifi: Network | None = None,
        lte: Network | None = None,
        mesh: Network | None = None,
        wired: Network | None = None,
    ) -> Host:
        """Add a host with wlan0, lte0, mesh0 and eth0 on the given networks."""
        host = Host(self.sandbox, name)
        host.add_links(wifi=wifi, lte=lte, mesh=mesh, wired=wired)
        return host

    def fail_links(self, *links: Link, directions: Direction = Direction.BOTH) -> float:
        """Fail `links` silently at one instant, and return that instant."""
        return fail_links(self.sandbox, links, directions)

    def restore_links(self, *links: Link) -> float:
        return fail_links(self.sandbox, links, Direction.NONE)

    def get_statistics(self) -> Statistics:
        return self.sandbox.get_statistics()
