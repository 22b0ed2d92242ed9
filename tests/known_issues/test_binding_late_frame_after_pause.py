"""A thread that waits for a frame must not return one that a pause of its runtime has made late.

The native wait continues during a garbage collection of the JVM, and while another Python thread
holds the GIL. The control takes the frames after `FrameReady` instead, with the same pauses.
"""

import sys
from pathlib import Path

import pytest

from lab.jvm import create_java_command

DEADLINE_MS = 110
SPEAKER = """
import struct, time, roamlink
with roamlink.Endpoint() as endpoint:
    call = endpoint.open_call("bob")
    while True:
        call.send_frame(struct.pack(">q", time.monotonic_ns()))
        time.sleep(0.02)
"""
PYTHON_LISTENER = """
import json, struct, sys, threading, time, roamlink
from roamlink import events

def report_event(name, **fields):
    sys.stdout.write(json.dumps({"event": name, **fields}) + "\\n")
    sys.stdout.flush()

def parse_maps():
    for _ in range(6):
        time.sleep(0.7)
        json.loads(MAP_TEXT)  # Holds the GIL.
    time.sleep(0.5)
    report_event("finished")

MAP_TEXT = json.dumps([[47.3769, 8.5417]] * 1_500_000)
with roamlink.Endpoint() as endpoint:
    while not isinstance(endpoint.wait_event(), events.Registered):
        pass
    report_event("registered")
    while not isinstance(event := endpoint.wait_event(), events.IncomingCall):
        pass
    call = endpoint.get_call(event.call)
    threading.Thread(target=parse_maps).start()
    is_polling = sys.argv[1] == "poll"
    while True:
        if frame := call.receive_frame(0 if is_polling else 1):
            true_age_ms = (time.monotonic_ns() - struct.unpack(">q", frame.payload)[0]) / 1e6
            report_event("frame", reported_age_ms=frame.age_s * 1000, true_age_ms=true_age_ms)
        elif is_polling:
            endpoint.wait_event()
"""
LISTENER_COMMANDS = {
    "jvm": create_java_command(
        str(Path(__file__).with_name("LateFrameListener.java")), checks_jni=False
    ),
    "python": [sys.executable, "-B", "-c", PYTHON_LISTENER],
}


@pytest.mark.parametrize("binding", LISTENER_COMMANDS)
@pytest.mark.parametrize("mode", ["wait", "poll"])
def test_pauses_of_the_runtime_deliver_no_late_frames(alice, bob, binding, mode):
    listener = bob.start_application(*LISTENER_COMMANDS[binding], mode)
    listener.wait_for_event("registered", timeout_s=60)
    alice.start_application(sys.executable, "-B", "-c", SPEAKER)
    listener.wait_for_event("finished", timeout_s=60)

    frames = listener.get_events("frame")
    late_frames = [frame for frame in frames if frame["true_age_ms"] > DEADLINE_MS]
    assert len(frames) > 100
    # docs/promises.md exempts a pause that begins just as the application takes a frame.
    assert len(late_frames) <= 1, late_frames
