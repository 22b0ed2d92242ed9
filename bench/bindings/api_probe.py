"""One end of a call or a transfer through the Python binding. See api_probe.cc."""

import argparse
import json
import struct
import time

import roamlink
from roamlink import events

FRAME = struct.Struct("q72x")


def print_event(name: str, **fields: object) -> None:
    print(json.dumps({"event": name, **fields}), flush=True)


def run_probe(endpoint: roamlink.Endpoint, options: argparse.Namespace) -> None:
    if options.frame_count:
        endpoint.open_call("bob")
    elif options.send:
        endpoint.send_file("bob", options.send)
    while True:
        match endpoint.wait_event():
            case events.Registered():
                print_event("registered")
            case events.CallConnected(call=call_id):
                call = endpoint.get_call(call_id)
                for _ in range(options.frame_count):
                    time.sleep(options.frame_interval_ms / 1000)
                    call.send_frame(FRAME.pack(time.monotonic_ns()))
                return
            case events.IncomingCall(call=call_id):
                call = endpoint.get_call(call_id)
                delays_ns = []
                while frame := call.receive_frame(timeout_s=None):
                    delays_ns.append(time.monotonic_ns() - FRAME.unpack(frame.payload)[0])
                print_event("delays", delays_ns=delays_ns)
            case events.TransferStarted():
                print_event("transfer_started")
            case events.TransferCompleted(transfer=transfer_id):
                print_event("transfer_completed")
                endpoint.get_transfer(transfer_id).confirm()
                return


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--receive-dir", default="")
    parser.add_argument("--send")
    parser.add_argument("--frame-count", type=int)
    parser.add_argument("--frame-interval-ms", type=int)
    options = parser.parse_args()
    with roamlink.Endpoint(receive_directory=options.receive_dir) as endpoint:
        run_probe(endpoint, options)


if __name__ == "__main__":
    main()
