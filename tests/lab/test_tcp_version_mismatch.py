"""A phone without UDP, whose servers have another wire version."""

import sys

from lab import Fleet, wait_until
from lab.fleet import SERVER_PORT

SERVER_PROGRAM = """
import socket, sys
listener = socket.create_server(("", int(sys.argv[1])))
while True:
    connection, _ = listener.accept()
    with connection:
        connection.recv(16)
        connection.sendall(b"roamlink" + bytes([3]) + bytes(7))
"""


def test_phone_names_the_version_of_a_server_that_it_reaches_only_over_tcp(lab):
    fleet = Fleet(lab)
    for server in fleet.servers:
        server.start_process(sys.executable, "-c", SERVER_PROGRAM, SERVER_PORT)
    alice = fleet.add_phone("alice", lte=lab.add_lte(), start=False)
    alice.lte.block_udp()
    alice.start(wait_for="ready")

    read_log = alice.process.stderr_path.read_text
    wait_until(lambda: "supports wire versions 3 to 3" in read_log(), "the warning")
    assert read_log().count("upgrade that server") == 1
