"""Plain UDP traffic for testing the lab without the product."""

import json
import sys

from lab import Stream, VoiceProbe

ECHO_PROGRAM = """
import socket, sys
server = socket.socket(socket.AF_INET6, socket.SOCK_DGRAM)
server.bind(("::", 7000))
print('{"event": "ready"}', flush=True)
while True:
    _, source = server.recvfrom(2000)
    server.sendto(f"{source[0].removeprefix('::ffff:')} {source[1]}".encode(), source)
"""

QUERY_PROGRAM = """
import json, socket, sys
address, size, timeout_s = sys.argv[1], int(sys.argv[2]), float(sys.argv[3])
client = socket.socket(socket.AF_INET6 if ":" in address else socket.AF_INET, socket.SOCK_DGRAM)
client.bind(("", 40000))
client.settimeout(timeout_s)
try:
    client.sendto(bytes(size), (address, 7000))
    print(json.dumps({"source": client.recv(100).decode().split()}))
except OSError:
    print(json.dumps({"source": None}))
"""


def start_echo_server(lab, name="server"):
    """Start a host that answers each datagram to port 7000 with the source address that it saw."""
    host = lab.add_host(name, wired=lab.internet)
    start_echo(host)
    return host


def start_echo(host):
    host.start_process(sys.executable, "-c", ECHO_PROGRAM).wait_for_event("ready")


def query_source(host, address, size=10, timeout_s=5):
    """Send from port 40000. Return the (address, port) that the echo server saw, or None."""
    process = host.run_process(sys.executable, "-c", QUERY_PROGRAM, address, size, timeout_s)
    source = json.loads(process.stdout_path.read_text())["source"]
    return source and (source[0], int(source[1]))


def is_unanswered(host, address, size=10):
    return query_source(host, address, size, timeout_s=0.3) is None


def start_streams(first, first_address, second, second_address):
    """Start a probe on each host, talking straight to the other's address."""
    first_probe = VoiceProbe(first, 6000, 6000, target_address=second_address)
    second_probe = VoiceProbe(second, 6000, 6000, target_address=first_address)
    first_probe.start_talking()
    second_probe.start_talking()
    return Stream(first_probe, second_probe), Stream(second_probe, first_probe)
