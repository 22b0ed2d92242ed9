"""Calls bob, sends him a file and shows its status, over a network that a socket mark selects.

Usage: android_client.py STATE_DIRECTORY ADDRESS MARK FILE
"""

import json
import socket
import sys

import roamlink
from roamlink import events

state_directory, address, mark, path = sys.argv[1:]
bound_sockets = set()


def bind_socket(link_name, new_socket):
    new_socket.setsockopt(socket.SOL_SOCKET, socket.SO_MARK, int(mark))
    bound_sockets.add(f"{link_name} {new_socket.type.name}")


with roamlink.Endpoint(state_directory, discovers_links=False, bind_socket=bind_socket) as endpoint:
    endpoint.add_link("wifi", "wifi", addresses=[f"{address}:0"])
    call = endpoint.open_call("bob", deadline_s=1)
    while call.receive_frame(timeout_s=0.02) is None:
        call.send_frame(b"hello")
    endpoint.send_file("bob", path)
    while not isinstance(endpoint.wait_event(), events.TransferCompleted):
        pass
    print(json.dumps({"event": "completed", "sockets": sorted(bound_sockets)}), flush=True)
    sys.stdin.read()
