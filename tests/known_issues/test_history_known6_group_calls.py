"""Group calls during a partition of the pool, and on a slow uplink.

Expected: at most 300 ms of lost audio when servers are cut off from each other but not from
the phones, and frames on time when one shared packet per pair of frames fits an uplink of 128
kbit/s.
"""

import time
from dataclasses import replace

import pytest
from history_support import MAX_GAP_MS, measure_delivery, start_application

from lab import LTE, Direction, Fleet, Nat

pytestmark = pytest.mark.xfail(reason="known-6")

NAMES = ("alice", "bob", "carol", "dave", "erin", "frank", "grace")
MIN_DELIVERED_RATIO = 0.9


def measure_lost_audio_ms(lab, is_partitioned):
    fleet = Fleet(lab, 9)
    fleet.start_servers()
    alice, *members = (
        start_application(fleet, name, lte=lab.add_lte(Nat.SYMMETRIC)) for name in NAMES[:4]
    )
    alice.open_group_call(members)
    alice.start_talking()
    time.sleep(3)

    start_time = time.monotonic()
    for server in fleet.servers if is_partitioned else []:
        others = ",".join(other.wired.ipv4 for other in fleet.servers if other is not server)
        server.run_script(f"""
            nft add table ip partition
            nft add chain ip partition input '{{ type filter hook input priority 0; }}'
            nft add rule ip partition input ip saddr '{{ {others} }}' drop
        """)
    time.sleep(8)
    reports = [measure_delivery(alice, member, start_time) for member in members]
    print(reports)
    return max(20 * (report.sent_count - report.delivered_count) for report in reports)


def measure_lowest_ratio(lab, fleet, uplink_mbit_s):
    alice, *members = (
        start_application(fleet, name, lte=lab.add_lte(Nat.SYMMETRIC)) for name in NAMES
    )
    for member in (alice, *members):
        uplink = replace(LTE, rate_mbit_s=uplink_mbit_s, jitter_ms=4)
        member.phone.lte.set_profile(uplink, Direction.UPLINK)
        member.phone.lte.set_profile(replace(LTE, jitter_ms=4), Direction.DOWNLINK)
    alice.open_group_call(members)
    alice.start_talking()
    start_time = time.monotonic() + 2
    time.sleep(17)
    ratios = [measure_delivery(alice, member, start_time).delivered_ratio for member in members]
    print([round(ratio, 2) for ratio in ratios])
    return min(ratios)


def test_partition_between_servers_costs_at_most_300_ms(lab):
    assert measure_lost_audio_ms(lab, is_partitioned=True) <= MAX_GAP_MS


def test_fixed_frames_fit_an_uplink_of_128_kbit_s(lab, fleet):
    assert measure_lowest_ratio(lab, fleet, 0.128) >= MIN_DELIVERED_RATIO
