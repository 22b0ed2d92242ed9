"""Floods the servers of a lab with datagrams and connections that carry no valid key.

Each flood runs in its server's own namespace, so the rate of the link emulator does not limit it.
"""

import contextlib
import itertools
import json
import random
import select
import socket
import sys
import time
from collections.abc import Iterator
from typing import Any

SERVER_UDP_PORT_COUNT = 3
IDLE_CONNECTION_COUNT = 200
UDP_SEGMENT = 103
"""The socket option of Linux with which one system call sends many datagrams."""
BATCH_SIZE = 32
SIZES = (1, 20, 28, 44, 64, 110, 160, 226, 320, 1200)
PROTOCOL_TYPES = (
    (*range(0x50, 0x57), 0x50, 0x54, 0x55),
    (0x00, *range(0x68, 0x76), 0x78, 0x7B, 0x7E, 0x7F),
    (0x60,),
)
"""The first bytes that the registry, relay and replication ports accept."""
STUN_REQUEST_PREFIX = bytes.fromhex("000100002112a442")


def create_batches(port_offset: int) -> Iterator[tuple[int, bytes]]:
    """Yield a datagram size and `BATCH_SIZE` random datagrams, for each type and size."""
    for message_type, size in itertools.product(PROTOCOL_TYPES[port_offset], SIZES):
        prefix = STUN_REQUEST_PREFIX if message_type == 0 else bytes([message_type])
        yield size, b"".join((prefix + random.randbytes(size))[:size] for _ in range(BATCH_SIZE))


def run_flood(ip: str, port: int, datagrams_per_s: float) -> dict[str, Any]:
    """Flood the server at `ip` and `port` until stdin closes, and return the achieved rate."""
    batches = [
        (port + offset, *batch)
        for offset in range(SERVER_UDP_PORT_COUNT)
        for batch in create_batches(offset)
    ]
    random.shuffle(batches)
    with contextlib.ExitStack() as stack:
        for index in range(IDLE_CONNECTION_COUNT):
            connection = stack.enter_context(socket.create_connection((ip, port)))
            connection.send(random.randbytes(index % 8))
        senders = [stack.enter_context(socket.socket(type=socket.SOCK_DGRAM)) for _ in range(61)]
        print(json.dumps({"event": "flood_started"}), flush=True)
        start_time, sent_count = time.monotonic(), 0
        for sender, (target_port, size, data) in zip(
            itertools.cycle(senders), itertools.cycle(batches), strict=False
        ):
            delay_s = start_time + sent_count / datagrams_per_s - time.monotonic()
            if select.select([sys.stdin], [], [], max(delay_s, 0))[0]:
                break
            option = (socket.SOL_UDP, UDP_SEGMENT, size.to_bytes(2, sys.byteorder))
            sender.sendmsg([data], [option], 0, (ip, target_port))
            sent_count += BATCH_SIZE
    return {"event": "flood_ended", "datagrams_per_s": sent_count / (time.monotonic() - start_time)}


if __name__ == "__main__":
    print(json.dumps(run_flood(sys.argv[1], int(sys.argv[2]), float(sys.argv[3]))))
