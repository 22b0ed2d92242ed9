"""A transfer almost stops beside a TCP CUBIC upload.

Expected: with no call, a file gets at least a tenth of a 10 Mbit/s link that it shares with
one flow.
"""

import sys
import time
from dataclasses import replace

import pytest
from history_support import start_application

from lab import LTE

pytestmark = pytest.mark.xfail(reason="known-10")

DURATION_S = 10
MIN_RATE_MBIT_S = 1
SINK_PROGRAM = """
import socket
connection, _ = socket.create_server(("", 9000)).accept()
while connection.recv(65536):
    pass
"""
UPLOAD_PROGRAM = """
import socket, sys
connection = socket.socket()
connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"cubic")
connection.connect((sys.argv[1], 9000))
while True:
    connection.sendall(bytes(65536))
"""


def measure_file_rate_mbit_s(lab, fleet, has_tcp_upload):
    alice = start_application(fleet, "alice", lte=lab.add_lte(profile=replace(LTE, queue_ms=100)))
    start_application(fleet, "bob", wifi=lab.add_wifi())
    if has_tcp_upload:
        sink = lab.add_host("sink", wired=lab.internet)
        sink.start_process(sys.executable, "-c", SINK_PROGRAM)
        time.sleep(1)
        alice.phone.start_process(sys.executable, "-c", UPLOAD_PROGRAM, sink.wired.ipv4)
    source_path = lab.output_directory / "map.bin"
    source_path.write_bytes(bytes(25_000_000))
    alice.run_command("send_file", peer="bob", path=str(source_path))

    offsets = []
    for delay_s in (5, DURATION_S):
        time.sleep(delay_s)
        events = alice.get_events("TransferProgress")
        offsets.append(events[-1]["acknowledged_bytes"] if events else 0)
    print(rate_mbit_s := (offsets[1] - offsets[0]) * 8 / DURATION_S / 1e6)
    return rate_mbit_s


def test_file_progresses_beside_tcp_cubic(lab, fleet):
    assert measure_file_rate_mbit_s(lab, fleet, has_tcp_upload=True) >= MIN_RATE_MBIT_S
