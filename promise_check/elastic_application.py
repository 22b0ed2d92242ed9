"""One end of an elastic call, on the Python binding."""

import argparse
import random
import time

import roamlink
from roamlink import events

from lab.stream_report import FRAME_INTERVAL_MS
from promise_check.application import (
    create_parser,
    generate_frame_headers,
    generate_frame_times,
    print_event,
    print_frame,
)
from promise_check.plan import MAX_BITS_PER_S, MIN_BITS_PER_S

REDIAL_INTERVAL_S = 0.3
REPORT_INTERVAL_S = 1
"""For a target bitrate that has not changed."""


class _Application:
    """The caller talks all the time, and dials again when the call closes."""

    def __init__(self, endpoint: roamlink.Endpoint, arguments: argparse.Namespace) -> None:
        self._endpoint = endpoint
        self._arguments = arguments
        self._call: roamlink.Call | None = None
        self._dial_time = 0.0
        self._bitrate = MAX_BITS_PER_S
        self._report_time = 0.0
        self._headers = generate_frame_headers()

    def run(self) -> None:
        is_caller = self._arguments.is_caller
        self._print_event("ready")
        for frame_time in generate_frame_times(
            None if is_caller else random.Random(self._arguments.seed)
        ):
            while (timeout_s := frame_time - time.monotonic()) > 0:
                self._handle_event(self._endpoint.wait_event(timeout_s))
            if self._call:
                self._send_frame(self._call)
            elif is_caller and frame_time >= self._dial_time:
                self._print_event("call_opened")
                self._call = self._endpoint.open_call(
                    self._arguments.peer, min_bitrate=MIN_BITS_PER_S, max_bitrate=MAX_BITS_PER_S
                )

    def _handle_event(self, event: events.Event | None) -> None:
        match event:
            case events.IncomingCall(call=call_id):
                self._call = self._endpoint.get_call(call_id)
            case events.Registered(version=version):
                self._print_event("registered", version=version)
            case events.CallConnected():
                self._print_event("call_connected")
            case events.FrameReady(call=call_id):
                while frame := self._endpoint.get_call(call_id).receive_frame():
                    self._print_frame("received", time.monotonic(), frame.payload)
            case events.CallClosed(call=call_id, reason=reason):
                self._print_event("call_closed", reason=reason)
                if self._call and self._call.id == call_id:
                    self._call, self._dial_time = None, time.monotonic() + REDIAL_INTERVAL_S
            case events.TalkspurtRefused():
                self._print_event("talkspurt_refused")

    def _send_frame(self, call: roamlink.Call) -> None:
        header = next(self._headers)

        def encode_frame(bitrate: int) -> bytes:
            return header.ljust(bitrate * FRAME_INTERVAL_MS // 8000, b"\0")

        try:
            bitrate = call.get_target_bitrate()
            if bitrate != self._bitrate or time.monotonic() >= self._report_time:
                self._bitrate, self._report_time = bitrate, time.monotonic() + REPORT_INTERVAL_S
                self._print_event("target_bitrate", bits_per_s=bitrate)
            self._print_frame("sending", time.monotonic(), header)
            send_time = time.monotonic()
            call.send_frame(encode_frame(bitrate), fallback_payload=encode_frame(MIN_BITS_PER_S))
        except roamlink.RoamlinkError as error:
            if error.status is not roamlink.Status.CLOSED:
                raise
        else:
            self._print_frame("sent", send_time, header, duration_s=time.monotonic() - send_time)

    def _print_frame(self, name: str, frame_time: float, payload: bytes, **fields: object) -> None:
        print_frame(name, frame_time - self._arguments.clock_offset, payload, **fields)

    def _print_event(self, name: str, **fields: object) -> None:
        true_time = time.monotonic() - self._arguments.clock_offset
        print_event(name, peer=self._arguments.peer, time=true_time, **fields)


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("peer")
    parser.add_argument("--caller", dest="is_caller", action="store_true")
    arguments = parser.parse_args()
    with roamlink.Endpoint(arguments.state_directory) as endpoint:
        _Application(endpoint, arguments).run()


if __name__ == "__main__":
    main()
