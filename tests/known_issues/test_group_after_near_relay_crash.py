"""With half of the servers 25 ms away, listeners lose frames for seconds after a relay's crash."""

import dataclasses
import time

import pytest
from groups_support import open_group, start_applications

from lab import WIRED, Fleet, Nat

pytestmark = pytest.mark.xfail(reason="fix6-5")


def test_no_frames_are_lost_after_a_relay_crash(lab):
    fleet = Fleet(lab, 6)
    for server in fleet.servers[3:]:
        server.wired.set_profile(dataclasses.replace(WIRED, delay_ms=25))
    fleet.start_servers()
    speaker, *listeners = start_applications(
        [
            fleet.add_phone(f"p{index}", start=False, wifi=lab.add_wifi(Nat.SYMMETRIC))
            for index in range(10)
        ]
    )
    calls = open_group(speaker, listeners)
    time.sleep(2)
    speaker.run_request("start_talking", calls[speaker.name])
    time.sleep(2.3)
    for server in fleet.servers[:3]:
        for change_server in (server.process.kill, server.start):
            change_server()
            start_time = time.monotonic() + 2
            time.sleep(7.3)
            for listener in listeners:
                assert listener.get_delivery_ratio(speaker, start_time, start_time + 5) >= 0.95
