"""A call keeps returning to a mesh path with one slow direction, although both have clean LTE.

Expected (P2): on links with room, a frame is lost only if the network loses it.
"""

import time
from dataclasses import replace

import pytest

from lab import MESH, Direction, Nat

MIN_ON_TIME_RATIO = 0.97


def measure_on_time_ratio(lab, fleet, directions):
    mesh = lab.add_mesh()
    listener, speaker = (
        fleet.add_phone(name, lte=lab.add_lte(Nat.SYMMETRIC), mesh=mesh)
        for name in ("listener", "speaker")
    )
    call = listener.start_call(speaker)
    time.sleep(3)
    for delay_ms in range(10, 130, 10):
        listener.mesh.set_profile(replace(MESH, delay_ms=delay_ms), directions)
        time.sleep(0.1)
    time.sleep(5)
    start_time = time.monotonic()
    time.sleep(12)
    report = call.backward.get_report(start_time)
    print(f"on_time_ratio={report.on_time_ratio:.2f} gap_count={len(report.gaps)}")
    return report.on_time_ratio


@pytest.mark.xfail(reason="core10-11", raises=AssertionError)
def test_call_leaves_a_mesh_that_is_slow_in_one_direction(lab, fleet):
    assert measure_on_time_ratio(lab, fleet, Direction.DOWNLINK) >= MIN_ON_TIME_RATIO


def test_call_leaves_a_mesh_that_is_slow_in_both_directions(lab, fleet):
    assert measure_on_time_ratio(lab, fleet, Direction.BOTH) >= MIN_ON_TIME_RATIO
