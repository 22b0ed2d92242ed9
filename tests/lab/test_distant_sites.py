"""Calls between two sites, each with so many servers that phones rarely share a relay."""

import time

from lab import WIRED, Fleet, LinkProfile, Nat

SERVER_COUNT = 12
CALL_COUNT = 3


def test_calls_between_sites_without_a_common_relay_deliver_audio(lab):
    sites = [lab.add_wifi(Nat.NONE), lab.add_wifi(Nat.NONE)]
    for site in sites:
        site.set_backhaul_profile(LinkProfile(delay_ms=30))

    def attach_servers(servers):
        for index, server in enumerate(servers):
            server.wired.attach(sites[index % 2], WIRED)
        return [server.wired.ipv4 for server in servers]

    fleet = Fleet(lab, SERVER_COUNT, get_hosts=attach_servers)
    fleet.start_servers()
    callers = [fleet.add_phone(f"alice{index}", wifi=sites[0]) for index in range(CALL_COUNT)]
    callees = [fleet.add_phone(f"bob{index}", wifi=sites[1]) for index in range(CALL_COUNT)]
    calls = [caller.start_call(callee) for caller, callee in zip(callers, callees, strict=True)]
    time.sleep(10)
    start_time = time.monotonic()
    time.sleep(5.5)
    for call in calls:
        assert call.forward.get_report(start_time, start_time + 5).on_time_ratio >= 0.5
