"""Joins the Internet segments of labs on several machines, through VXLAN."""

import socket
import subprocess
from ipaddress import IPv6Network, ip_network

from lab import Lab, wait_until
from lab.sandbox import Prefix
from promise_check.plan import FIRST_BYSTANDER_HOST_NUMBER, INTERNET_SUBNET, Plan

MAX_MACHINE_COUNT = 16
ETHERNET_MTU = 1500


def resolve_machine(machine: str) -> tuple[str, int]:
    """Return the IPv4 address and the port of HOST:PORT."""
    host, _, port = machine.rpartition(":")
    return socket.gethostbyname(host), int(port)


def connect_machines(lab: Lab, plan: Plan, machine_index: int) -> None:
    """Give the emulator one port for each other machine. Needs root."""
    for peer_index in range(len(plan.machines)):
        if peer_index != machine_index:
            port = lab.sandbox.create_port()
            _create_tunnel(lab, port.device, plan, machine_index, peer_index)
            port.segment = lab.internet.name
            port.routes = _get_routes(plan, peer_index)
            lab.sandbox.configure_ports(port)


def _get_routes(plan: Plan, machine_index: int) -> list[Prefix]:
    servers = [name for name in plan.get_devices(machine_index) if name in plan.servers]
    host_numbers = [
        FIRST_BYSTANDER_HOST_NUMBER + machine_index,
        *map(plan.get_host_number, servers),
    ]
    return [
        plan.get_public_subnet(machine_index),
        *(ip_network(INTERNET_SUBNET[number]) for number in host_numbers),
        *(IPv6Network(f"2001:db8:{each}::/64") for each in plan.get_network_numbers(machine_index)),
    ]


def _create_tunnel(lab: Lab, device: str, plan: Plan, machine_index: int, peer_index: int) -> None:
    """The device is in the lab, and its UDP socket in the machine's own network namespace."""
    _, local_port = resolve_machine(plan.machines[machine_index])
    peer_address, peer_port = resolve_machine(plan.machines[peer_index])
    low_index, high_index = sorted((machine_index, peer_index))
    network_id = low_index * MAX_MACHINE_COUNT + high_index
    command = f"ip link add {device} netns {lab.sandbox.process_id} mtu {ETHERNET_MTU} type vxlan"
    command += f" id {network_id} dstport {local_port} nolearning"
    # The kernel needs a moment to delete the devices of a recorder that was just killed.
    wait_until(lambda: subprocess.run(command.split(), check=False).returncode == 0, command)
    lab.sandbox.run_script(f"""
        ip link set {device} up
        bridge fdb add 00:00:00:00:00:00 dev {device} dst {peer_address} port {peer_port}
    """)
