"""Runs `calls_agent.py` on the phones of a lab, and evaluates what it logs."""

import collections
import itertools
import json
import math
import sys
import time
from pathlib import Path

from lab import wait_until
from lab.loopback import BINDING_ENVIRONMENT

AGENT_PATH = Path(__file__).with_name("calls_agent.py")
FRAME_INTERVAL_MS = 20
UPLOAD_PORT = 9000
UPLOAD_PACKET_SIZE = 600
UPLOAD_RECEIVER_SCRIPT = f"""
import socket
receiver = socket.socket(type=socket.SOCK_DGRAM)
receiver.bind(("", {UPLOAD_PORT}))
print('{{"event": "ready"}}', flush=True)
while True:
    receiver.sendto(b"", receiver.recvfrom(2000)[1])
"""
UPLOAD_SENDER_SCRIPT = f"""
import socket, sys
sender = socket.socket(type=socket.SOCK_DGRAM)
sender.connect((sys.argv[1], {UPLOAD_PORT}))
payload = bytes({UPLOAD_PACKET_SIZE} - 28)
for _ in range(int(sys.argv[2])):
    sender.send(payload)
while True:
    sender.recv(1)
    sender.send(payload)
"""


class Agent:
    """An application on `phone`. `endpoint_options` are those of `roamlink.Endpoint`."""

    def __init__(self, phone, wait_for="Registered", **endpoint_options):
        self.phone = phone
        self.name = phone.name
        self._request_ids = itertools.count()
        self._events = collections.defaultdict(list)
        assignments = [f"{name}={value}" for name, value in BINDING_ENVIRONMENT.items()]
        self.process = phone.start_process(
            "env",
            *assignments,
            sys.executable,
            "-B",
            AGENT_PATH,
            phone.state_directory,
            phone.clock_offset_s,
            json.dumps(endpoint_options),
            clock_offset_s=phone.clock_offset_s,
        )
        self.process.forward_events(lambda event: self._events[event["event"]].append(event))
        self.wait_for_event(wait_for)

    def get_events(self, event_name, start_time=0, end_time=math.inf, **fields):
        return [
            event
            for event in list(self._events[event_name])
            if start_time <= event["time"] < end_time and fields.items() <= event.items()
        ]

    def wait_for_event(self, event_name, start_time=0, timeout_s=20, **fields):
        return wait_until(
            lambda: self.get_events(event_name, start_time, **fields),
            f"{event_name} {fields} on {self.name}",
            timeout_s,
        )[0]

    def send_command(self, name, **arguments):
        request = {"id": next(self._request_ids), "name": name, "arguments": arguments}
        self.process.write_stdin(json.dumps(request).encode() + b"\n")
        return request["id"]

    def wait_for_result(self, request_id):
        result = self.wait_for_event("result", id=request_id)
        if "error" in result:
            raise RuntimeError(result["error"])
        return result["value"]

    def run_command(self, name, **arguments):
        return self.wait_for_result(self.send_command(name, **arguments))

    def describe_call_events(self, origin_time):
        """Return the library's call events, with their times in seconds after `origin_time`."""
        events = [
            event
            for name, events in list(self._events.items())
            if name[0].isupper() and name != "Registered"
            for event in events
        ]
        return [
            (
                round(event["time"] - origin_time, 2),
                event["event"],
                event["call"] & 0xFFFF,
                *(
                    event[key]
                    for key in ("reason", "deadline_s", "bitrate", "on_time_ratio")
                    if key in event
                ),
            )
            for event in sorted(events, key=lambda event: event["time"])
            if "call" in event
        ]


def add_agent(fleet, name, **networks):
    return Agent(fleet.add_phone(name, start=False, **networks))


def connect_call(caller, callee, **options):
    """Return the id of a new, connected call at `caller` and at `callee`."""
    start_time = time.monotonic()
    call_id = caller.run_command("open_call", peer=callee.name, **options)
    caller.wait_for_event("CallConnected", call=call_id)
    return call_id, callee.wait_for_event("IncomingCall", start_time, peer=caller.name)["call"]


def summarize_stream(sender, sender_call, receiver, receiver_call, start_time=0, end_time=math.inf):
    """Describe the frames that were submitted from `start_time` to `end_time`."""
    sent = sender.get_events("sent", start_time, end_time, call=sender_call)
    received = {
        frame["index"]: frame for frame in receiver.get_events("received", call=receiver_call)
    }
    # From the return of `send_frame` to the start of `receive_frame`: a lower bound of the age.
    delays_ms = sorted(
        (received[frame["index"]]["request_time"] - frame["time"]) * 1000
        for frame in sent
        if frame["index"] in received
    )
    run_lengths = [
        len(list(frames))
        for is_delivered, frames in itertools.groupby(
            sent, lambda frame: frame["index"] in received
        )
        if not is_delivered
    ]
    bitrates = [frame["bitrate"] for frame in sent] or [0]
    return {
        "sent_count": len(sent),
        "delivered_count": len(delays_ms),
        "gap_ms": max(run_lengths, default=0) * FRAME_INTERVAL_MS,
        "median_delay_ms": round(delays_ms[len(delays_ms) // 2], 1) if delays_ms else None,
        "max_delay_ms": round(delays_ms[-1], 1) if delays_ms else None,
        "min_bitrate": min(bitrates),
        "mean_bitrate": sum(bitrates) // len(bitrates),
        "max_bitrate": max(bitrates),
    }


def start_upload(sender_host, receiver_host, window_packet_count):
    """Start an upload with a fixed window, which keeps a constant queue and causes no loss."""
    receiver_host.start_process(sys.executable, "-c", UPLOAD_RECEIVER_SCRIPT).wait_for_event(
        "ready"
    )
    return sender_host.start_process(
        sys.executable, "-c", UPLOAD_SENDER_SCRIPT, receiver_host.wired.ipv4, window_packet_count
    )
