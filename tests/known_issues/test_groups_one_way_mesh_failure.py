"""A mesh call takes 0.8 to 1 s to move to a third phone if the direct path fails in one
direction.

Expected: audio resumes within 300 ms through the third phone, as it does when both directions
fail.
"""

import statistics
import time

import pytest
from groups_support import add_application

from lab import Fleet

pytestmark = pytest.mark.xfail(reason="groups-16")

MAX_GAP_MS = 300
TRIAL_COUNT = 3


def drop_mesh_packets(phone, source):
    phone.run_script(
        "nft 'add table inet range;"
        " add chain inet range input { type filter hook input priority 0; };"
        f" add rule inet range input ip saddr {source.mesh.ipv4} drop'"
    )


def measure_gap_ms(lab, fleet, index, is_one_way):
    mesh = lab.add_mesh()
    alice, bob, _ = (
        add_application(fleet, f"{name}{index}", "ready", mesh=mesh)
        for name in ("alice", "bob", "carol")
    )
    alice.run_request("start_talking", alice.run_request("open_call", peer=bob.name))
    time.sleep(3)

    start_time = time.monotonic()
    if not is_one_way:
        drop_mesh_packets(alice.phone, source=bob.phone)
    drop_mesh_packets(bob.phone, source=alice.phone)
    time.sleep(3.5)
    return bob.get_gap_ms(alice, start_time, start_time + 3)


def assert_failover_is_in_time(lab, is_one_way):
    fleet = Fleet(lab)  # Its servers never start.
    gaps_ms = [measure_gap_ms(lab, fleet, index, is_one_way) for index in range(TRIAL_COUNT)]
    assert statistics.median(gaps_ms) <= MAX_GAP_MS, f"{gaps_ms=}"


def test_call_moves_to_a_third_phone_after_a_one_way_failure(lab):
    assert_failover_is_in_time(lab, is_one_way=True)
