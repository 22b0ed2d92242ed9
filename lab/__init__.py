"""Phones, networks and servers in network namespaces. See docs/lab.md."""

from lab.capture import CapturedPacket
from lab.errors import LabError
from lab.fleet import Call, Fleet, Phone, Server
from lab.link_profile import LOSSY_LTE, LOSSY_WIFI, LTE, MESH, UNSHAPED, WIFI, WIRED, LinkProfile
from lab.network import Nat, Network
from lab.node import Host, Link
from lab.process import Process, wait_until
from lab.sandbox import Direction
from lab.stream_report import StreamReport
from lab.testbed import Lab
from lab.voice import Stream, VoiceProbe

__all__ = [
    "LOSSY_LTE",
    "LOSSY_WIFI",
    "LTE",
    "MESH",
    "UNSHAPED",
    "WIFI",
    "WIRED",
    "Call",
    "CapturedPacket",
    "Direction",
    "Fleet",
    "Host",
    "Lab",
    "LabError",
    "Link",
    "LinkProfile",
    "Nat",
    "Network",
    "Phone",
    "Process",
    "Server",
    "Stream",
    "StreamReport",
    "VoiceProbe",
    "wait_until",
]
