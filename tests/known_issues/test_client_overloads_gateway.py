"""A gateway talks on a 200 kbit/s uplink, which its client's call overloads.

Expected (docs/gateway.md): it cuts the forwarded rate, and its own call stays intact,
also at the start of the overload.
"""

import time

import pytest
from history_support import measure_delivery, start_application

from lab import Direction, LinkProfile, Nat

pytestmark = pytest.mark.xfail(reason="fix7-2")

DURATION_S = 15


def test_gateway_protects_its_own_voice(lab, fleet):
    mesh = lab.add_mesh()
    gateway = start_application(fleet, "gateway", lte=lab.add_lte(Nat.SYMMETRIC), mesh=mesh)
    alice = start_application(fleet, "alice", mesh=mesh)
    bob, carol = (start_application(fleet, name, wired=lab.internet) for name in ("bob", "carol"))
    profile = LinkProfile(delay_ms=15, rate_mbit_s=0.2, queue_ms=300)
    gateway.phone.lte.set_profile(profile, Direction.UPLINK)
    time.sleep(1)
    gateway.open_call(carol)
    alice.run_command("set_frame_format", size=900, interval_s=0.02)
    alice.open_call(bob, deadline_s=0.4)
    gateway.start_talking()
    time.sleep(1)
    start_time = time.monotonic()
    alice.start_talking()
    time.sleep(DURATION_S + 0.5)
    report = measure_delivery(gateway, carol, start_time)
    refusal_count = len(gateway.get_events("TalkspurtRefused", start_time))
    assert refusal_count == 0
    assert report.gap_ms <= 500
