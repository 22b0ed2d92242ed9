"""After a failover to a gateway with a slow uplink, the call has further gaps on clean links.

Expected (C2): once audio has resumed, a frame is lost only if the network loses it.
"""

import dataclasses
import itertools
import time

import pytest
from groups_support import add_application

from lab import LTE, Nat

MAX_FAILOVER_DURATION_S = 0.4


@pytest.mark.xfail(reason="fix32-4", raises=AssertionError)
@pytest.mark.parametrize("uplink_delay_ms", [45, 70])
def test_no_frame_is_lost_after_the_failover(lab, fleet, uplink_delay_ms):
    mesh = lab.add_mesh()
    uplink = lab.add_lte(profile=dataclasses.replace(LTE, delay_ms=uplink_delay_ms))
    fleet.add_phone("gateway", mesh=mesh, lte=uplink)
    speaker = add_application(fleet, "alice", wifi=lab.add_wifi(Nat.SYMMETRIC))
    listener = add_application(fleet, "bob", wifi=lab.add_wifi(Nat.SYMMETRIC), mesh=mesh)
    speaker.run_request("start_talking", speaker.run_request("open_call", peer=listener.name))
    time.sleep(5)
    failure_time = listener.phone.wifi.fail()
    time.sleep(9)

    frames = listener.get_frames(speaker, failure_time + MAX_FAILOVER_DURATION_S)
    losses = [
        (round(earlier.send_time - failure_time, 2), later.sequence - earlier.sequence - 1)
        for earlier, later in itertools.pairwise(frames)
        if later.sequence > earlier.sequence + 1
    ]
    print(f"losses as (seconds after the failure, frame count): {losses}")
    assert frames
    assert losses == []
