"""One member of a group call, on the Python binding."""

import argparse
import contextlib
import random
import time
from collections.abc import Iterator

import roamlink
from roamlink import events

from promise_check.application import (
    create_parser,
    generate_frame_headers,
    generate_frame_times,
    print_event,
    print_frame,
)
from promise_check.plan import GROUP_PHONES

FRAME_SIZE = 80
MEMBERSHIP_DURATIONS_S = (8, 25)
REMOVAL_DURATIONS_S = (0.1, 4)


@contextlib.contextmanager
def _ignore_closed_call() -> Iterator[None]:
    try:
        yield
    except roamlink.RoamlinkError as error:
        if error.status is not roamlink.Status.CLOSED:
            raise


class _Application:
    """All members talk at times. The owner removes one member at a time, and adds it again."""

    def __init__(self, endpoint: roamlink.Endpoint, arguments: argparse.Namespace) -> None:
        self._endpoint = endpoint
        self._arguments = arguments
        self._generator = random.Random(f"{arguments.seed}/{arguments.name}")
        self._call: roamlink.GroupCall | None = None
        self._removed_member = ""
        self._change_time = float("inf")

    def run(self) -> None:
        self._print_event("ready")
        if self._arguments.name == GROUP_PHONES[0]:
            for member in GROUP_PHONES[1:]:
                self._print_event("member_added", peer=member)
            self._call = self._endpoint.open_group_call(GROUP_PHONES[1:])
            self._schedule_change(MEMBERSHIP_DURATIONS_S)
        headers = generate_frame_headers()
        for frame_time in generate_frame_times(self._generator):
            while (timeout_s := frame_time - time.monotonic()) > 0:
                self._handle_event(self._endpoint.wait_event(timeout_s))
            if not self._call:
                continue
            if frame_time >= self._change_time:
                self._change_members(self._call)
            with _ignore_closed_call():
                header = next(headers)
                print_frame("sending", self._get_true_time(), header)
                send_time = self._get_true_time()
                self._call.send_frame(header.ljust(FRAME_SIZE, b"\0"))
                duration_s = self._get_true_time() - send_time
                speaker = self._arguments.name
                print_frame("sent", send_time, header, speaker=speaker, duration_s=duration_s)

    def _get_true_time(self) -> float:
        return time.monotonic() - float(self._arguments.clock_offset)

    def _print_event(self, name: str, **fields: object) -> None:
        print_event(name, time=self._get_true_time(), **fields)

    def _schedule_change(self, durations_s: tuple[float, float]) -> None:
        self._change_time = time.monotonic() + self._generator.uniform(*durations_s)

    def _change_members(self, call: roamlink.GroupCall) -> None:
        """Each event is printed with a time before its change."""
        if member := self._removed_member:
            self._print_event("member_added", peer=member)
            call.add_member(member)
            self._removed_member = ""
            self._schedule_change(MEMBERSHIP_DURATIONS_S)
        else:
            member = self._removed_member = self._generator.choice(GROUP_PHONES[1:])
            self._print_event("member_removed", peer=member)
            call.remove_member(member)
            self._print_event("member_excluded", peer=member)
            self._schedule_change(REMOVAL_DURATIONS_S)

    def _handle_event(self, event: events.Event | None) -> None:
        match event:
            case events.IncomingCall(call=call_id):
                if self._call:  # The owner has restarted.
                    with _ignore_closed_call():
                        self._call.close()
                    self._print_event("call_closed", reason="local_close")
                self._call = self._endpoint.get_group_call(call_id)
            case events.Registered(version=version):
                self._print_event("registered", version=version)
            case events.FrameReady(call=call_id):
                while frame := self._endpoint.get_call(call_id).receive_frame():
                    arrival_time = self._get_true_time()
                    print_frame("received", arrival_time, frame.payload, speaker=frame.speaker)
            case events.CallEvent(call=call_id) if not self._call or call_id != self._call.id:
                pass
            case events.GroupMember(peer=peer, state=state, reason=reason):
                self._print_event("member", peer=peer, state=state, reason=reason)
                if state == "left":
                    self._print_event("member_excluded", peer=peer)
            case events.CallClosed(reason=reason):
                self._print_event("call_closed", reason=reason)
                self._call = None


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("name", choices=GROUP_PHONES)
    arguments = parser.parse_args()
    with roamlink.Endpoint(arguments.state_directory) as endpoint:
        _Application(endpoint, arguments).run()


if __name__ == "__main__":
    main()
