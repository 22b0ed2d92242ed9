"""A phone with no session lets its radios sleep, and stays reachable."""

import itertools
import time

from call_checks import add_pair
from network_checks import assert_call_and_files_continue

from lab import Nat
from lab.radio import get_burst_times

SETTLE_S = 30
IDLE_S = 80


def test_idle_phone_sends_one_burst_per_20_s_and_is_reachable(fleet):
    alice, bob = add_pair(fleet, Nat.SYMMETRIC, Nat.SYMMETRIC)
    call = alice.start_call(bob)
    call.wait_for_audio()
    call.hang_up()
    time.sleep(SETTLE_S)
    for link in bob.links.values():
        link.start_capture()
    time.sleep(IDLE_S)
    for link in bob.links.values():
        # The capture may begin within a burst, so the first interval can be shorter.
        burst_times = get_burst_times(link.read_capture())[1:]
        assert len(burst_times) >= 2
        assert min(new - old for old, new in itertools.pairwise(burst_times)) > 19, link.name
    carol = fleet.add_phone("carol", lte=fleet.lab.add_lte(Nat.SYMMETRIC))
    assert_call_and_files_continue(carol.start_call(bob))
