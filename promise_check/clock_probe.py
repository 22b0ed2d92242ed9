"""Measures the offset from machine 0's clock and the delays between machines.

Usage: python3 -m promise_check.clock_probe MACHINE_INDEX HOST:PORT...

It is a process of its own, so that the recorder's threads add no delay. It uses PORT + 1. A byte
on stdin means that this machine's transfers have ended; when that holds for all machines, or at
the end of stdin, it exits.
"""

import json
import math
import os
import select
import socket
import struct
import sys
import time

from promise_check.backbone import resolve_machine

MESSAGE = struct.Struct("!B??dd")
"""The sender's index, whether it is a reply, whether its transfers have ended, and two times."""
PROBE_INTERVAL_S = 0.05
SAMPLE_INTERVAL_S = 2.0
"""Only the probe with the lowest round-trip time in each such interval is reported."""
MIN_STALL_S = 0.01
EXIT_DELAY_S = 1.0
"""Gives the other machines time to learn that this one has finished."""


def print_event(event: str, **fields: float) -> None:
    print(json.dumps({"event": event, **fields}), flush=True)


class ClockProbe:
    def __init__(self, machine_index: int, machines: list[str]) -> None:
        self._index = machine_index
        self._addresses = [(host, port + 1) for host, port in map(resolve_machine, machines)]
        self._socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self._socket.bind(self._addresses[machine_index])
        self._finished_indices: set[int] = set()
        self._samples: list[tuple[float, float, float]] = []
        self._stall_end_time = 0.0

    def run(self) -> None:
        probe_time, exit_time = time.monotonic(), math.inf
        while (now := time.monotonic()) < exit_time:
            if now >= probe_time:
                probe_time = now + PROBE_INTERVAL_S
                for index in range(len(self._addresses)):
                    self._send_message(index, is_reply=False, request_time=time.monotonic())
            if len(self._finished_indices) == len(self._addresses):
                exit_time = min(exit_time, now + EXIT_DELAY_S)
            readable, _, _ = select.select([sys.stdin, self._socket], [], [], probe_time - now)
            if self._socket in readable:
                self._handle_message(self._socket.recv(MESSAGE.size))
            if sys.stdin in readable:
                if not os.read(sys.stdin.fileno(), 1):
                    return
                self._finished_indices.add(self._index)

    def _send_message(self, index: int, *, is_reply: bool, request_time: float) -> None:
        is_finished = self._index in self._finished_indices
        message = MESSAGE.pack(self._index, is_reply, is_finished, request_time, time.monotonic())
        self._socket.sendto(message, self._addresses[index])

    def _handle_message(self, message: bytes) -> None:
        now = time.monotonic()
        index, is_reply, is_finished, request_time, reply_time = MESSAGE.unpack(message)
        if is_finished:
            self._finished_indices.add(index)
        if not is_reply:
            self._send_message(index, is_reply=True, request_time=request_time)
            return
        if (stall_s := now - max(request_time, self._stall_end_time)) > MIN_STALL_S:
            self._stall_end_time = now
            print_event("network_stall", time=now, duration_ms=stall_s * 1000)
        if index == 0:
            middle_time = (request_time + now) / 2
            self._samples.append((now - request_time, middle_time, reply_time - middle_time))
            if now > self._samples[0][1] + SAMPLE_INTERVAL_S:
                rtt_s, sample_time, offset_s = min(self._samples)
                print_event("clock_sample", time=sample_time, offset_s=offset_s, rtt_s=rtt_s)
                self._samples.clear()


if __name__ == "__main__":
    ClockProbe(int(sys.argv[1]), sys.argv[2:]).run()
