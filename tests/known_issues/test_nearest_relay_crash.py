"""A call is silent on a working path of 82 ms after the listener's only near relay crashes."""

import time
from dataclasses import replace

import pytest
from groups_support import start_applications

from lab import WIRED, Fleet, Nat

pytestmark = pytest.mark.xfail(reason="fix6-4", raises=AssertionError)


def test_call_continues_through_a_distant_relay(lab):
    fleet = Fleet(lab, 6)
    for server in fleet.servers[3:]:
        server.wired.set_profile(replace(WIRED, delay_ms=16))
    fleet.start_servers()
    speaker, listener = start_applications(
        [
            fleet.add_phone(name, start=False, lte=lab.add_lte(Nat.SYMMETRIC))
            for name in ("p0", "p1")
        ]
    )
    call = speaker.run_request("open_call", peer=listener.name)
    time.sleep(2)
    speaker.run_request("start_talking", call, frame_size=80)
    listener.wait_for_audio(speaker)
    time.sleep(2)
    fleet.servers[1].process.kill()
    start_time = time.monotonic() + 1
    time.sleep(4.3)
    assert len(listener.get_frames(speaker, start_time, start_time + 3)) >= 135
