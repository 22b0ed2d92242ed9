"""An application on the Python binding. Reads JSON requests on stdin, writes JSON events to
stdout.
"""

import dataclasses
import json
import os
import select
import struct
import sys
import time

import roamlink
from roamlink import events

FRAME_INTERVAL_S = 0.02
REPORT_INTERVAL_S = 0.1
FRAME_HEADER = struct.Struct("<8s4sd")
"""The speaker's name, the call's label and the send time, in 20 bytes (8,000 bit/s)."""


def write_event(name, **fields):
    print(json.dumps({"event": name, "time": time.monotonic(), **fields}, default=str), flush=True)


class Application:
    def __init__(self, state_directory, options):
        self.endpoint = roamlink.Endpoint(state_directory, **options)
        self.name = self.endpoint.name
        self.labels = {}
        self.frame_sizes = {}
        self.polled_calls = set()
        self.received_frames = []

    def handle_request(self, operation, call=None, **arguments):
        if operation in ("open_group_call", "open_call"):
            call = getattr(self.endpoint, operation)(**arguments).id
            self.labels[call] = arguments.get("label", "")
            return call
        if operation == "start_talking":
            self.frame_sizes[call] = arguments.get("frame_size", 80)
        elif operation == "stop_talking":
            self.frame_sizes.pop(call, None)
        elif operation == "poll_call":
            self.polled_calls.add(call)
        else:
            target = self.endpoint if call is None else self.endpoint.get_group_call(call)
            result = getattr(target, operation)(**arguments)
            if isinstance(result, list):
                return [dataclasses.asdict(entry) for entry in result]
            if isinstance(result, roamlink.Transfer):
                return result.id
            return dataclasses.asdict(result) if dataclasses.is_dataclass(result) else result
        return None

    def receive_frames(self, call):
        while frame := self.endpoint.get_call(call).receive_frame():
            origin, label, send_time = FRAME_HEADER.unpack_from(frame.payload)
            origin, label = (text.rstrip(b"\0").decode() for text in (origin, label))
            self.received_frames.append(
                (call, frame.speaker, frame.sequence, origin, label, send_time, time.monotonic())
            )

    def send_frames(self):
        for call, frame_size in list(self.frame_sizes.items()):
            label = self.labels.get(call, "")
            header = FRAME_HEADER.pack(self.name.encode(), label.encode(), time.monotonic())
            handle = self.endpoint.get_call(call)
            try:
                target_size = int(handle.get_target_bitrate() * FRAME_INTERVAL_S / 8)
                handle.send_frame(header.ljust(target_size or frame_size, b"\0"))
            except roamlink.RoamlinkError:
                del self.frame_sizes[call]

    def handle_events(self):
        while event := self.endpoint.poll_event():
            if isinstance(event, events.FrameReady):
                self.receive_frames(event.call)
                continue
            if isinstance(event, events.IncomingCall):
                self.labels[event.call] = event.label
            write_event(type(event).__name__, **dataclasses.asdict(event))

    def run_loop(self):
        write_event("ready")
        pending_input = b""
        frame_time = report_time = time.monotonic()
        while True:
            wake_time = min(frame_time, report_time) if self.frame_sizes else report_time
            timeout_s = min(wake_time - time.monotonic(), 0.01 if self.polled_calls else 1)
            readable, _, _ = select.select([0, self.endpoint], [], [], max(timeout_s, 0))
            if 0 in readable:
                if not (data := os.read(0, 65536)):
                    return
                *lines, pending_input = (pending_input + data).split(b"\n")
                for request in map(json.loads, lines):
                    request_id = request.pop("request_id")
                    try:
                        reply = {"result": self.handle_request(**request)}
                    except roamlink.RoamlinkError as error:
                        reply = {"error": f"{error.status.name}: {error}"}
                    write_event("reply", request_id=request_id, **reply)
            now = time.monotonic()
            if now >= frame_time:
                self.send_frames()
                frame_time += FRAME_INTERVAL_S
                if frame_time < now:
                    frame_time = now + FRAME_INTERVAL_S
            self.handle_events()
            for call in self.polled_calls:
                self.receive_frames(call)
            if now >= report_time:
                report_time = now + REPORT_INTERVAL_S
                if self.received_frames:
                    write_event("frames", frames=self.received_frames)
                    self.received_frames = []


if __name__ == "__main__":
    Application(sys.argv[1], json.loads(sys.argv[2])).run_loop()
