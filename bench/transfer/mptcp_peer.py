"""An MPTCP upload with BBR, for link_sharing_bench."""

import argparse
import json
import socket
from pathlib import Path

TCP_CONGESTION = 13  # From <netinet/tcp.h>; the type stubs of Debian 12 lack it.
DATA_PORT = 9000
BUFFER_SIZE = 1 << 16


def create_mptcp_socket() -> socket.socket:
    stream = socket.socket(socket.AF_INET, socket.SOCK_STREAM, socket.IPPROTO_MPTCP)
    stream.setsockopt(socket.IPPROTO_TCP, TCP_CONGESTION, b"bbr")
    return stream


def print_event(name: str, **fields: int) -> None:
    print(json.dumps({"event": name, **fields}), flush=True)


def receive_upload() -> None:
    with create_mptcp_socket() as listener:
        listener.bind(("", DATA_PORT))
        listener.listen()
        print_event("ready")
        # Further subflows can join only while the listener is open.
        read_stream(listener.accept()[0])


def read_stream(stream: socket.socket) -> None:
    received_size = reported_size = 0
    while data := stream.recv(BUFFER_SIZE):
        received_size += len(data)
        if received_size - reported_size >= BUFFER_SIZE:
            reported_size = received_size
            print_event("progress", acknowledged_bytes=received_size)
    print_event("progress", acknowledged_bytes=received_size)
    print_event("transfer_completed")


def send_upload(address: str, path: str) -> None:
    with create_mptcp_socket() as stream, Path(path).open("rb") as source:
        stream.connect((address, DATA_PORT))
        stream.sendfile(source)
        stream.shutdown(socket.SHUT_WR)
        stream.recv(1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--send", nargs=2, metavar=("ADDRESS", "FILE"), help="default: receive")
    arguments = parser.parse_args()
    if arguments.send:
        send_upload(*arguments.send)
    else:
        receive_upload()


if __name__ == "__main__":
    main()
