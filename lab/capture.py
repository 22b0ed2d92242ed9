"""Reads the emulator's packet captures."""

import socket
from dataclasses import dataclass
from ipaddress import ip_address
from pathlib import Path

import dpkt


@dataclass(frozen=True)
class CapturedPacket:
    time: float
    is_sent: bool
    """True if the device sent the packet; false if it received it."""
    size_bytes: int
    """With the IP header."""
    protocol: int
    source: tuple[str, int]
    destination: tuple[str, int]
    """Address and port. The port is 0 unless `protocol` is UDP or TCP."""
    payload: bytes


def read_capture(path: Path) -> list[CapturedPacket]:
    with path.open("rb") as file:
        return [_parse_packet(time, data) for time, data in dpkt.pcap.Reader(file)]


def _parse_packet(time: float, data: bytes) -> CapturedPacket:
    cooked = dpkt.sll.SLL(data)
    ip = cooked.data
    transport = ip.data
    has_ports = isinstance(transport, dpkt.udp.UDP | dpkt.tcp.TCP)
    return CapturedPacket(
        time=time,
        is_sent=cooked.type == socket.PACKET_OUTGOING,
        size_bytes=len(data) - cooked.__hdr_len__,
        protocol=ip.p,
        source=(str(ip_address(ip.src)), transport.sport if has_ports else 0),
        destination=(str(ip_address(ip.dst)), transport.dport if has_ports else 0),
        payload=bytes(transport.data if has_ports else transport),
    )
