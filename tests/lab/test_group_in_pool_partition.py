"""Listeners lose at most 300 ms when servers are cut off from each other."""

import time

from lab import Fleet, Nat
from tests.known_issues.history_support import MAX_GAP_MS, measure_delivery, start_application

NAMES = ("alice", "bob", "carol", "dave")


def measure_lost_audio_ms(lab, is_partitioned):
    fleet = Fleet(lab, 9)
    fleet.start_servers()
    alice, *members = (
        start_application(fleet, name, lte=lab.add_lte(Nat.SYMMETRIC)) for name in NAMES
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


def test_partition_between_servers_costs_at_most_300_ms(lab):
    assert measure_lost_audio_ms(lab, is_partitioned=True) <= MAX_GAP_MS
