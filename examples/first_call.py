"""Calls bob as the device in $ROAMLINK_STATE_DIR, and sends frames until one comes back."""

import roamlink

with roamlink.Endpoint() as endpoint:
    call = endpoint.open_call("bob")
    frame = None
    while frame is None:
        call.send_frame(b"hello")  # Normally 20 ms of Opus. Raises once the call has ended.
        frame = call.receive_frame(timeout_s=0.02)
    print(f"bob sent {len(frame.payload)} bytes")
