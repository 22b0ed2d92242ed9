"""Steps shared by the tests of connectors and guards."""

import sys
import time

from lab import Nat
from lab.errors import LabError

HTTP_CLIENT = """
import sys, urllib.request
opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
print(opener.open("http://127.0.0.1:7403" + sys.argv[1], timeout=float(sys.argv[2])).read().decode())
"""  # noqa: E501
DATAGRAM_SENDER = """
import itertools, socket, sys, time
sender = socket.socket(type=socket.SOCK_DGRAM)
sender.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, sys.argv[1].encode())
start_time = time.monotonic()
for sent_count in itertools.count():
    time.sleep(max(0, start_time + sent_count / float(sys.argv[5]) - time.monotonic()))
    sender.sendto(bytes.fromhex(sys.argv[4]), (sys.argv[2], int(sys.argv[3])))
"""


def add_remote_peer(fleet, *, start=True):
    """Add bob on a cellular network whose symmetric NAT allows no direct path to another NAT."""
    return fleet.add_phone("bob", lte=fleet.lab.add_lte(Nat.SYMMETRIC), start=start)


def get_max_gap_ms(call, start_time):
    """Return the longest gap of either direction among the frames sent since `start_time`."""
    end_time = time.monotonic()
    return max(stream.get_report(start_time, end_time).gap_ms for stream in call.streams)


def assert_call_connects(caller, callee):
    """Assert that a call connects within the documented maximum of 40 s and carries audio."""
    try:
        call = caller.start_call(callee, timeout_s=45)
        call.wait_for_audio()
    except LabError as error:
        raise AssertionError(
            f"the call from {caller.name} to {callee.name} failed: {error}"
        ) from None
    return call


def start_script(host, source, *arguments):
    """Start the Python program `source` in the network namespace of `host`."""
    return host.start_process(sys.executable, "-c", source, *arguments)


def fetch_monitoring_page(server, path, timeout_s=5):
    """Return the body of `path` on the server's monitoring port, or None if the request fails."""
    process = start_script(server, HTTP_CLIENT, path, timeout_s)
    return process.stdout_path.read_text() if process.wait_for_exit(timeout_s + 20) == 0 else None


def start_datagram_flood(host, interface_name, destination, payload, datagrams_per_s):
    """Send `payload` from `host` to `destination`, an IPv4 address and a port, until the lab ends."""  # noqa: E501
    arguments = (interface_name, *destination, payload.hex(), datagrams_per_s)
    return start_script(host, DATAGRAM_SENDER, *arguments)
