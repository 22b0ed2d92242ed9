"""A relay's crash costs a group's listeners at most 300 ms, also if other relays are distant."""

import dataclasses
import time

from lab import WIRED, Fleet, Nat
from tests.known_issues.groups_support import open_group, start_applications


def test_relay_crash_costs_at_most_300_ms(lab):
    fleet = Fleet(lab, 6)
    for server in fleet.servers[3:]:
        server.wired.set_profile(dataclasses.replace(WIRED, delay_ms=16))
    fleet.start_servers()
    speaker, *listeners = start_applications(
        [
            fleet.add_phone(f"p{index}", start=False, lte=lab.add_lte(Nat.SYMMETRIC))
            for index in range(10)
        ]
    )
    calls = open_group(speaker, listeners)
    time.sleep(2)
    speaker.run_request("start_talking", calls[speaker.name])
    time.sleep(2.3)
    start_time = time.monotonic()
    fleet.servers[0].process.kill()
    time.sleep(2.5)
    gaps_ms = [each.get_gap_ms(speaker, start_time, start_time + 2) for each in listeners]
    assert max(gaps_ms) <= 300, gaps_ms
