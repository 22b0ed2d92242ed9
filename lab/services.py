"""Network services from Debian's packages: DNS, NAT64 and port mapping."""

from collections.abc import Mapping, Sequence
from ipaddress import IPv4Network, IPv6Network

from lab.network import Network
from lab.process import Process, wait_until
from lab.testbed import Lab

DNS_PORT = 53
NAT_PMP_PORT = 5351
SSDP_PORT = 1900
UNRESERVED_SUBNET = IPv4Network("11.0.0.0/24")
"""miniupnpd refuses a public address from the ranges for documentation and benchmarks."""


class NameServer:
    """A dnsmasq on the Internet, which becomes the resolver of every host of the lab."""

    def __init__(self, lab: Lab) -> None:
        self._host = lab.add_host("dns", wired=lab.internet)
        self._hosts_path = lab.output_directory / "dns-hosts"
        self._process: Process | None = None
        config_path = lab.output_directory / "resolv.conf"
        link = self._host.wired
        config_path.write_text(f"nameserver {link.ipv4}\nnameserver {link.ipv6}\n")
        lab.sandbox.run_script(f"mount --bind '{config_path}' /etc/resolv.conf")

    def serve(self, records: Mapping[str, Sequence[str]]) -> None:
        """Answer with the addresses in `records`, and with NXDOMAIN for other names."""
        self.stop()
        self._hosts_path.write_text(
            "".join(f"{address} {name}\n" for name in records for address in records[name])
        )
        self._process = self._host.start_process(
            *["dnsmasq", "--no-daemon", "--conf-file=/dev/null", "--no-resolv", "--no-hosts"],
            *["--local=/#/", f"--addn-hosts={self._hosts_path}"],
        )
        wait_until(lambda: self._host.is_udp_port_bound(DNS_PORT), "dnsmasq to start")

    def stop(self) -> None:
        if self._process is not None:
            self._process.kill()


def start_nat64_gateway(lab: Lab, prefix: IPv6Network) -> None:
    """Offer the IPv4 Internet under `prefix`, through TAYGA. Needs access to /dev/net/tun."""
    host = lab.add_host("nat64", wired=lab.internet)
    config_path = lab.output_directory / "tayga.conf"
    config_path.write_text(f"""
        tun-device nat64
        ipv4-addr 192.168.255.1
        ipv6-addr 2001:db8:ffff::1
        prefix {prefix}
        dynamic-pool 192.168.255.0/24
    """)
    host.run_script(f"""
        tayga --config '{config_path}' --mktun
        ip link set nat64 up
        ip route add 192.168.255.0/24 dev nat64
        ip route add {prefix} dev nat64
        echo 1 | tee /proc/sys/net/ipv4/ip_forward /proc/sys/net/ipv6/conf/all/forwarding
        nft 'add table ip nat64
             add chain ip nat64 output {{ type nat hook postrouting priority srcnat; }}
             add rule ip nat64 output oifname eth0 masquerade'
    """)
    host.start_process("tayga", "--config", config_path, "--nodetach")
    host.wired.port.routes.append(prefix)
    lab.sandbox.configure_ports(host.wired.port)
    wait_until(lambda: "LOWER_UP" in host.run_script("ip link show nat64"), "TAYGA to start")


def start_port_mapping(network: Network, *, nat_pmp: bool, upnp: bool) -> None:
    """Run miniupnpd on the router of `network`, which gets a new address. Once per lab."""
    router = network.router
    router.lan_port.has_multicast = True
    router.sandbox.configure_ports(router.lan_port)
    router.move_to_subnet(UNRESERVED_SUBNET)
    router.run_script("""nft '
        insert rule inet router input iifname lan accept
        insert rule inet router input iifname lo accept
        insert rule inet router forward ct status dnat accept
        add table inet filter
        add chain inet filter miniupnpd
        add chain inet filter prerouting_miniupnpd
        add chain inet filter postrouting_miniupnpd
        add chain inet filter prerouting { type nat hook prerouting priority dstnat; }
        add rule inet filter prerouting jump prerouting_miniupnpd'
    """)
    config_path = router.sandbox.output_directory / f"{router.name}-miniupnpd.conf"
    config_path.write_text(f"""
        ext_ifname=wan
        listening_ip=lan
        enable_natpmp={"yes" if nat_pmp else "no"}
        enable_upnp={"yes" if upnp else "no"}
        secure_mode=yes
        uuid=00000000-0000-4000-8000-000000000000
    """)
    router.start_process("miniupnpd", "-d", "-f", config_path, "-P", f"{config_path}.pid")
    port = NAT_PMP_PORT if nat_pmp else SSDP_PORT
    wait_until(lambda: router.is_udp_port_bound(port), "miniupnpd to start")
