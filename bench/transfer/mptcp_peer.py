"""An upload over MPTCP with BBR, or over TCP with BBR or CUBIC, for the benchmarks of files."""

import argparse
import json
import socket
import time
from pathlib import Path

TCP_CONGESTION = 13  # From <netinet/tcp.h>; the type stubs of Debian 12 lack it.
DATA_PORT = 9000
BUFFER_SIZE = 1 << 16
PROGRESS_INTERVAL_S = 0.1
"""That of Roamlink's progress events, so that both stalls have the same resolution."""


def create_socket(*, uses_tcp: bool, uses_cubic: bool) -> socket.socket:
    stream = socket.socket(proto=socket.IPPROTO_TCP if uses_tcp else socket.IPPROTO_MPTCP)
    stream.setsockopt(socket.IPPROTO_TCP, TCP_CONGESTION, b"cubic" if uses_cubic else b"bbr")
    return stream


def print_event(name: str, **fields: int) -> None:
    print(json.dumps({"event": name, **fields}), flush=True)


def receive_upload(listener: socket.socket) -> None:
    with listener:
        listener.bind(("", DATA_PORT))
        listener.listen()
        print_event("ready")
        # Further subflows can join only while the listener is open.
        read_stream(listener.accept()[0])


def read_stream(stream: socket.socket) -> None:
    received_size = 0
    report_time = time.monotonic()
    while data := stream.recv(BUFFER_SIZE):
        received_size += len(data)
        if time.monotonic() >= report_time:
            report_time = time.monotonic() + PROGRESS_INTERVAL_S
            print_event("progress", acknowledged_bytes=received_size)
    print_event("progress", acknowledged_bytes=received_size)
    print_event("transfer_completed")


def send_upload(stream: socket.socket, address: str, path: str) -> None:
    with stream, Path(path).open("rb") as source:
        stream.connect((address, DATA_PORT))
        stream.sendfile(source)
        stream.shutdown(socket.SHUT_WR)
        stream.recv(1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--send", nargs=2, metavar=("ADDRESS", "FILE"), help="default: receive")
    parser.add_argument("--tcp", action="store_true", help="default: MPTCP")
    parser.add_argument("--cubic", action="store_true", help="implies --tcp; default: BBR")
    arguments = parser.parse_args()
    stream = create_socket(uses_tcp=arguments.tcp or arguments.cubic, uses_cubic=arguments.cubic)
    if arguments.send:
        send_upload(stream, *arguments.send)
    else:
        receive_upload(stream)


if __name__ == "__main__":
    main()
