"""A UDP bridge over MPTCP. TCP cannot cross two NATs, so a public server joins the two phones.

Usage: mptcp_bridge.py server|phone SERVER_ADDRESS LISTEN_PORT FORWARD_PORT
"""

import json
import socket
import sys
import threading
from collections.abc import Callable

SERVER_PORT = 7100
FRAME_SIZE = 80


def create_stream_socket() -> socket.socket:
    stream = socket.socket(socket.AF_INET, socket.SOCK_STREAM, socket.IPPROTO_MPTCP)
    stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return stream


def start_copying(source: socket.socket, write_frame: Callable[[bytes], object]) -> None:
    def copy_frames() -> None:
        while frame := source.recv(FRAME_SIZE, socket.MSG_WAITALL):
            write_frame(frame)

    threading.Thread(target=copy_frames).start()


def print_event(name: str) -> None:
    print(json.dumps({"event": name}), flush=True)


def run_server() -> None:
    listener = create_stream_socket()
    listener.bind(("", SERVER_PORT))
    listener.listen()
    print_event("ready")
    first, second = (listener.accept()[0] for _ in range(2))
    start_copying(first, second.sendall)
    start_copying(second, first.sendall)
    threading.Event().wait()  # Subflows join through the listener, so it stays open.


def run_phone(server_address: str, listen_port: int, forward_port: int) -> None:
    bridge = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    bridge.bind(("127.0.0.1", listen_port))
    stream = create_stream_socket()
    stream.connect((server_address, SERVER_PORT))
    start_copying(bridge, stream.sendall)
    start_copying(stream, lambda frame: bridge.sendto(frame, ("127.0.0.1", forward_port)))
    print_event("connected")


if __name__ == "__main__":
    if sys.argv[1] == "server":
        run_server()
    else:
        run_phone(sys.argv[2], int(sys.argv[3]), int(sys.argv[4]))
