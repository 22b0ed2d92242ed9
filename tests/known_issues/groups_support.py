"""Runs `groups_application.py` on phones of the lab, and measures what each one receives."""

import itertools
import json
import sys
import time
from collections import namedtuple
from pathlib import Path

from lab import wait_until
from lab.sandbox import find_program

APPLICATION_PATH = Path(__file__).with_name("groups_application.py")
SOURCE_DIRECTORY = Path(sys.modules["lab"].__file__).resolve().parents[1]
FRAMES_PER_S = 50

Frame = namedtuple("Frame", "call speaker sequence origin label send_time receive_time")


class RequestError(Exception):
    """The library returned an error."""


class Application:
    """One process with an Endpoint on `phone`."""

    def __init__(self, phone, wait_for="Registered", **endpoint_options):
        self.phone = phone
        self.name = phone.name
        self.endpoint_options = endpoint_options
        self._request_ids = itertools.count()
        self.start(wait_for)

    def start(self, wait_for="Registered"):
        """Start the process, also again after a kill, and wait for the event `wait_for`."""
        self.events, self.frames, self._replies = [], [], {}
        self.process = self.phone.start_process(
            "env",
            f"PYTHONPATH={SOURCE_DIRECTORY / 'bindings/python'}",
            f"ROAMLINK_LIBRARY={find_program('roamlink').parents[1] / 'lib/libroamlink_c.so'}",
            sys.executable,
            "-B",
            APPLICATION_PATH,
            self.phone.state_directory,
            json.dumps(self.endpoint_options),
        )
        self.process.forward_events(self._record_event)
        if wait_for:
            self.wait_for_event(wait_for)

    def _record_event(self, event):
        if event["event"] == "frames":
            self.frames.extend(Frame(*fields) for fields in event["frames"])
        elif event["event"] == "reply":
            self._replies[event["request_id"]] = event
        else:
            self.events.append(event)

    def run_request(self, operation, call=None, **arguments):
        """Call the method `operation` of the call with id `call`, or else of the Endpoint."""
        request_id = next(self._request_ids)
        request = {"request_id": request_id, "operation": operation, "call": call, **arguments}
        self.process.write_stdin(json.dumps(request).encode() + b"\n")
        reply = wait_until(lambda: self._replies.pop(request_id, None), f"{self.name}: {operation}")
        if "error" in reply:
            raise RequestError(reply["error"])
        return reply["result"]

    def get_events(self, name, since=0, **fields):
        return [
            event
            for event in self.events
            if event["event"] == name and event["time"] >= since and fields.items() <= event.items()
        ]

    def wait_for_event(self, name, since=0, timeout_s=20, **fields):
        description = f"{self.name}: event {name} with {fields}"
        return wait_until(lambda: self.get_events(name, since, **fields), description, timeout_s)[0]

    def get_member_states(self, call):
        return {entry["name"]: entry["state"] for entry in self.run_request("list_members", call)}

    def get_frames(self, speaker, start_time=0, end_time=float("inf")):
        """Return the received frames that `speaker` sent from `start_time` to `end_time`."""
        return [
            frame
            for frame in self.frames
            if frame.origin == speaker.name and start_time <= frame.send_time < end_time
        ]

    def get_delivery_ratio(self, speaker, start_time, end_time):
        frame_count = len(self.get_frames(speaker, start_time, end_time))
        return round(frame_count / ((end_time - start_time) * FRAMES_PER_S), 3)

    def get_gap_ms(self, speaker, start_time, end_time):
        """Return the longest interval of send times without a delivered frame of `speaker`."""
        frames = self.get_frames(speaker, start_time, end_time)
        times = [start_time, *(frame.send_time for frame in frames), end_time]
        longest_s = max(later - earlier for earlier, later in itertools.pairwise(times))
        return max(round(1000 * (longest_s - 1 / FRAMES_PER_S)), 0)

    def wait_for_audio(self, speaker, timeout_s=20):
        start_time = time.monotonic()
        wait_until(
            lambda: len(self.get_frames(speaker, start_time)) >= 5,
            f"frames of {speaker.name} at {self.name}",
            timeout_s,
        )


def add_application(fleet, name, wait_for="Registered", **networks):
    return Application(fleet.add_phone(name, start=False, **networks), wait_for)


def start_applications(phones):
    """Start an application on each phone at once, and wait until all have registered."""
    applications = [Application(phone, wait_for=None) for phone in phones]
    for application in applications:
        application.wait_for_event("Registered")
    return applications


def open_group(owner, members, **call_options):
    """Open a group call, wait until every pair is connected, and return the call ids by name."""
    start_time = time.monotonic()
    names = [member.name for member in members]
    calls = {owner.name: owner.run_request("open_group_call", members=names, **call_options)}
    for member in members:
        calls[member.name] = member.wait_for_event("IncomingCall", start_time)["call"]
    for each in (owner, *members):
        wait_until(
            lambda: (
                list(each.get_member_states(calls[each.name]).values())  # noqa: B023
                == ["connected"] * len(members)
            ),
            f"{each.name} to connect to all members",
        )
    return calls
