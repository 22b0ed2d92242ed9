"""After a pause of its runtime, a binding must check a frame with the library's deadline margin.

On a route whose directions differ by 28 ms, which P2 covers, the estimated age is 14 ms too low.
The control has a symmetric route.
"""

import sys
from dataclasses import replace

import pytest

from lab import WIFI
from lab.loopback import BINDING_ENVIRONMENT
from lab.sandbox import Direction

DEADLINE_MS = 110
TOLERANCE_MS = 2
UPLINK_DELAY_MS = 55
SPEAKER = """
import struct, sys, time, roamlink
with roamlink.Endpoint(sys.argv[1]) as endpoint:
    call = endpoint.open_call("bob")
    while True:
        call.send_frame(struct.pack(">d", time.time()))
        time.sleep(0.02)
"""
LISTENER = """
import ctypes, json, struct, sys, threading, time, roamlink
from roamlink import events

def hold_gil():
    for _ in range(30):
        time.sleep(0.13)
        ctypes.PyDLL(None).usleep(72_000)

with roamlink.Endpoint(sys.argv[1]) as endpoint:
    while not isinstance(endpoint.wait_event(), events.Registered):
        pass
    print(json.dumps({"event": "registered"}), flush=True)
    while not isinstance(event := endpoint.wait_event(), events.IncomingCall):
        pass
    call = endpoint.get_call(event.call)
    for _ in range(50):
        call.receive_frame(1)
    thread = threading.Thread(target=hold_gil)
    thread.start()
    ages_ms = []
    while thread.is_alive():
        if frame := call.receive_frame(1):
            ages_ms.append((time.time() - struct.unpack(">d", frame.payload)[0]) * 1000)
    print(json.dumps({"event": "finished", "ages_ms": ages_ms}), flush=True)
"""


def start_script(phone, script):
    assignments = [f"{name}={value}" for name, value in BINDING_ENVIRONMENT.items()]
    return phone.start_process(
        "env", *assignments, sys.executable, "-B", "-c", script, phone.state_directory
    )


@pytest.mark.parametrize("downlink_delay_ms", [27, UPLINK_DELAY_MS])
def test_short_pauses_of_the_runtime_deliver_no_late_frames(lab, fleet, downlink_delay_ms):
    alice = fleet.add_phone("alice", wifi=lab.add_wifi(), start=False)
    alice.wifi.set_profile(replace(WIFI, delay_ms=UPLINK_DELAY_MS), Direction.UPLINK)
    alice.wifi.set_profile(replace(WIFI, delay_ms=downlink_delay_ms), Direction.DOWNLINK)
    listener = start_script(fleet.add_phone("bob", wired=lab.internet, start=False), LISTENER)
    listener.wait_for_event("registered")
    start_script(alice, SPEAKER)

    ages_ms = listener.wait_for_event("finished", timeout_s=60)["ages_ms"]
    late_ages_ms = [round(age_ms) for age_ms in ages_ms if age_ms > DEADLINE_MS + TOLERANCE_MS]
    assert len(ages_ms) > 100
    # docs/promises.md exempts a pause that begins just as the application takes a frame.
    assert len(late_ages_ms) <= 1, late_ages_ms
