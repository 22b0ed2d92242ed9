"""Answers calls by sending each frame back, and receives files into the current directory."""

import contextlib

import roamlink
from roamlink import events

with roamlink.Endpoint(receive_directory=".") as endpoint, contextlib.suppress(KeyboardInterrupt):
    while True:
        match endpoint.wait_event():
            case events.Registered():
                print(f"{endpoint.name} is registered", flush=True)
            case events.FrameReady(call=call_id):
                call = endpoint.get_call(call_id)
                with contextlib.suppress(roamlink.RoamlinkError):  # The peer may have hung up.
                    while frame := call.receive_frame():
                        call.send_frame(frame.payload)
            case events.FileReceived(transfer=transfer_id, peer=peer, path=path):
                print(f"{peer} sent {path!r}", flush=True)
                endpoint.get_transfer(transfer_id).confirm()
