"""A scripted application on the Python binding, and its handle for lab tests.

Run as a program, this file opens an Endpoint, executes one JSON command per line of stdin,
and prints every event and frame as JSON. Times are on the lab's true clock.
"""

import dataclasses
import itertools
import json
import struct
import sys
import threading
import time
from pathlib import Path

FRAME_INTERVAL_S = 0.02
FIXED_FRAME_SIZE = 80
FRAME_HEADER = struct.Struct("<I")
DEADLINE_MS = 110
MAX_GAP_MS = 300


class Application:
    """The test's handle of one application process. Calls are named by their labels."""

    def __init__(self, phone):
        self.phone = phone
        self.name = phone.name
        self._request_ids = itertools.count()
        self.start_process()

    def start_process(self):
        import lab
        from lab.sandbox import BUILD_DIRECTORY

        self.process = self.phone.start_process(
            "env",
            f"PYTHONPATH={Path(lab.__file__).resolve().parents[1] / 'bindings' / 'python'}",
            f"ROAMLINK_LIBRARY={BUILD_DIRECTORY / 'lib' / 'libroamlink_c.so'}",
            *(sys.executable, "-B", Path(__file__).resolve()),
            *(self.phone.state_directory, self.phone.receive_directory, self.phone.clock_offset_s),
            clock_offset_s=self.phone.clock_offset_s,
        )
        self.process.wait_for_event("Registered")

    def run_command(self, command, **arguments):
        request_id = next(self._request_ids)
        request = {"id": request_id, "command": command, "arguments": arguments}
        self.process.write_stdin(json.dumps(request).encode() + b"\n")
        reply = self.wait_for_event("reply", id=request_id)
        assert "error" not in reply, f"{command}({arguments}) failed: {reply['error']}"
        return reply["result"]

    def get_events(self, name, since=0, **fields):
        return [
            event
            for event in self.process.get_events(name)
            if event["time"] >= since and fields.items() <= event.items()
        ]

    def wait_for_event(self, name, since=0, timeout_s=20, **fields):
        from lab import wait_until

        description = f"{name} with {fields} at {self.name}"
        return wait_until(lambda: self.get_events(name, since, **fields), description, timeout_s)[0]

    def open_call(self, callee, label="call", **options):
        self.run_command("open_call", peer=callee.name, label=label, **options)
        self.wait_for_event("CallConnected", label=label)
        callee.wait_for_event("IncomingCall", label=label)

    def open_group_call(self, members, label="call", **options):
        names = [member.name for member in members]
        self.run_command("open_group_call", members=names, label=label, **options)
        for first, second in itertools.permutations([self, *members], 2):
            first.wait_for_event("GroupMember", label=label, peer=second.name, state="connected")

    def start_talking(self, label="call"):
        self.run_command("set_talking", label=label, is_talking=True)

    def stop_talking(self, label="call"):
        self.run_command("set_talking", label=label, is_talking=False)

    def call_method(self, method, *values, label="call"):
        """Invoke a method of the `Call` or `GroupCall` named `label`."""
        return self.run_command("call_method", label=label, method=method, values=values)


def start_application(fleet, name, **networks):
    return Application(fleet.add_phone(name, start=False, **networks))


@dataclasses.dataclass(frozen=True)
class DeliveryReport:
    sent_count: int
    delivered_count: int
    gap_ms: int
    """The longest run of undelivered frames, times 20 ms."""
    late_count: int
    max_delay_ms: int
    """From the return of `send_frame` to the start of `receive_frame`."""

    @property
    def delivered_ratio(self):
        return self.delivered_count / self.sent_count


def measure_delivery(speaker, listener, start_time, end_time=None, label="call"):
    """Report on the frames that `speaker` submitted between `start_time` and `end_time`."""
    end_time = end_time or time.monotonic() - 0.5
    frames = listener.get_events("received", label=label, speaker=speaker.name)
    take_times = {frame["index"]: frame["take_time"] for frame in frames}
    delays_ms = [
        (take_times[frame["index"]] - frame["time"]) * 1000
        if frame["index"] in take_times
        else None
        for frame in speaker.get_events("sent", start_time, label=label)
        if frame["time"] <= end_time
    ]
    runs = itertools.groupby(delays_ms, key=lambda delay_ms: delay_ms is None)
    delivered = [delay_ms for delay_ms in delays_ms if delay_ms is not None]
    return DeliveryReport(
        sent_count=len(delays_ms),
        delivered_count=len(delivered),
        gap_ms=20 * max((len(list(run)) for is_lost, run in runs if is_lost), default=0),
        late_count=sum(delay_ms > DEADLINE_MS for delay_ms in delivered),
        max_delay_ms=round(max(delivered, default=0)),
    )


class ApplicationProcess:
    """The program behind `Application`."""

    def __init__(self, state_directory, receive_directory, clock_offset_s):
        import roamlink

        self.roamlink = roamlink
        self.clock_offset_s = int(clock_offset_s)
        self.endpoint = roamlink.Endpoint(state_directory, receive_directory=receive_directory)
        self.lock = threading.RLock()
        self.calls, self.labels, self.peers, self.frame_counts = {}, {}, {}, {}
        self.talking_labels = set()
        self.set_frame_format(FIXED_FRAME_SIZE, FRAME_INTERVAL_S)

    def set_frame_format(self, size, interval_s):
        self.frame_size, self.frame_interval_s = size, interval_s

    def get_time(self):
        return time.monotonic() - self.clock_offset_s

    def print_event(self, event, **fields):
        record = {"event": event, "time": self.get_time(), **fields}
        with self.lock:
            print(json.dumps(record, default=vars), flush=True)

    def add_call(self, call, label, peer):
        self.calls[label], self.labels[call.id], self.peers[call.id] = call, label, peer

    def open_call(self, peer, label, **options):
        self.add_call(self.endpoint.open_call(peer, label=label, **options), label, peer)

    def open_group_call(self, members, label, **options):
        self.add_call(self.endpoint.open_group_call(members, label=label, **options), label, "")

    def set_talking(self, label, is_talking):
        (self.talking_labels.add if is_talking else self.talking_labels.discard)(label)

    def call_method(self, label, method, values):
        return getattr(self.calls[label], method)(*values)

    def list_paths(self, peer):
        return self.endpoint.list_paths(peer)

    def send_file(self, peer, path):
        return self.endpoint.send_file(peer, path).id

    def send_frame(self, label):
        call, index = self.calls[label], self.frame_counts.get(label, 0)
        bitrate = call.get_target_bitrate()
        call.send_frame(FRAME_HEADER.pack(index).ljust(bitrate // 400 or self.frame_size))
        self.frame_counts[label] = index + 1
        self.print_event("sent", label=label, index=index, bitrate=bitrate)

    def send_frames(self):
        due_time = self.get_time()
        while True:
            due_time = max(due_time + self.frame_interval_s, self.get_time())
            time.sleep(max(0, due_time - self.get_time()))
            with self.lock:
                for label in sorted(self.talking_labels):
                    try:
                        self.send_frame(label)
                    except self.roamlink.RoamlinkError:
                        self.talking_labels.discard(label)

    def receive_frames(self, call_id):
        call = self.endpoint.get_call(call_id)
        take_time = self.get_time()
        while frame := call.receive_frame():
            self.print_event(
                "received",
                label=self.labels[call_id],
                speaker=frame.speaker or self.peers[call_id],
                index=FRAME_HEADER.unpack_from(frame.payload)[0],
                sequence=frame.sequence,
                take_time=take_time,
            )
            take_time = self.get_time()

    def handle_events(self):
        events = self.roamlink.events
        while True:
            try:
                event = self.endpoint.wait_event()
            except self.roamlink.RoamlinkError:
                return
            with self.lock:
                if isinstance(event, events.FrameReady):
                    self.receive_frames(event.call)
                    continue
                if isinstance(event, events.IncomingCall):
                    self.add_call(self.endpoint.get_group_call(event.call), event.label, event.peer)
                label = self.labels.get(getattr(event, "call", None))
                self.print_event(type(event).__name__, **vars(event) | {"label": label})

    def serve_commands(self):
        for target in (self.send_frames, self.handle_events):
            threading.Thread(target=target, daemon=True).start()
        for request in map(json.loads, sys.stdin):
            with self.lock:
                try:
                    outcome = {"result": getattr(self, request["command"])(**request["arguments"])}
                except self.roamlink.RoamlinkError as error:
                    outcome = {"error": str(error)}
                self.print_event("reply", id=request["id"], **outcome)


if __name__ == "__main__":
    sys.setswitchinterval(0.001)
    ApplicationProcess(*sys.argv[1:]).serve_commands()
