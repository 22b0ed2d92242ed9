"""A held call on a Wi-Fi without servers expires if a single multicast announcement is lost.

Expected: two phones on one Wi-Fi find each other with no server, also when both have new
addresses, and a held call continues when a path returns within 30 s.
"""

import time

import pytest
from groups_support import add_application, is_true_within

from lab import Direction, Fleet

pytestmark = pytest.mark.xfail(reason="groups-8")


def run_move(lab, loses_announcement):
    fleet = Fleet(lab)  # Its servers never start.
    first_wifi, second_wifi = lab.add_wifi(), lab.add_wifi()
    alice, bob = (add_application(fleet, n, "ready", wifi=first_wifi) for n in ("alice", "bob"))
    alice.run_request("start_talking", alice.run_request("open_call", peer="bob"))
    bob.wait_for_audio(alice)

    bob.phone.wifi.set_down()
    alice.phone.wifi.attach(second_wifi, host_number=50)
    time.sleep(1.5)
    if loses_announcement:
        alice.phone.wifi.fail(Direction.DOWNLINK)
    bob.phone.wifi.attach(second_wifi, host_number=51)
    time.sleep(0.4)
    return_time = alice.phone.wifi.restore()

    is_true_within(lambda: bob.get_frames(alice, return_time) or alice.get_events("CallClosed"), 45)
    assert bob.get_frames(alice, return_time), alice.get_events("CallClosed")


def test_held_call_resumes_after_a_lost_announcement(lab):
    run_move(lab, loses_announcement=True)
