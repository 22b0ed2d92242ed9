"""A call between two sites stays silent if the phones share no home server (regression).

Two sites are 70 ms apart in each direction, with no fault, queue, jitter or loss. Each has
six of the twelve servers. Three pairs of phones call across the sites with the default
deadline.

Expected: the second half of 20 s of speech is delivered, as on a81bf76 (which loses the first
3 s).
"""

import time

import pytest
from calls_support import add_agent, connect_call, summarize_stream

from lab import WIRED, Fleet, LinkProfile, Nat

pytestmark = pytest.mark.xfail(reason="callsfix-1")

SERVER_COUNT = 12
PAIR_COUNT = 3


def check_calls(lab, has_on_site_servers):
    sites = [lab.add_wifi(Nat.NONE), lab.add_wifi(Nat.NONE)]
    for site in sites:
        site.set_backhaul_profile(LinkProfile(delay_ms=30))

    def attach_servers(servers):
        for index, server in enumerate(servers if has_on_site_servers else []):
            server.wired.attach(sites[index % 2], WIRED)
        return [server.wired.ipv4 for server in servers]

    fleet = Fleet(lab, SERVER_COUNT, get_hosts=attach_servers)
    fleet.start_servers()
    pairs = [
        (
            add_agent(fleet, f"alice{index}", wifi=sites[0]),
            add_agent(fleet, f"bob{index}", wifi=sites[1]),
        )
        for index in range(PAIR_COUNT)
    ]
    time.sleep(1)
    calls = [connect_call(alice, bob) for alice, bob in pairs]
    start_time = time.monotonic()
    for (alice, _), (alice_call, _) in zip(pairs, calls, strict=False):
        alice.run_command("start_talking", call=alice_call, frame_count=1000)
    time.sleep(20.5)
    ratios = []
    for (alice, bob), (alice_call, bob_call) in zip(pairs, calls, strict=False):
        summary = summarize_stream(alice, alice_call, bob, bob_call, start_time + 10)
        print(
            summarize_stream(alice, alice_call, bob, bob_call),
            alice.describe_call_events(start_time),
        )
        ratios.append(round(summary["delivered_count"] / summary["sent_count"], 2))
    print("delivery ratios after 10 s:", ratios)
    assert min(ratios) >= 0.9, ratios


def test_calls_between_sites_with_six_servers_each(lab):
    check_calls(lab, has_on_site_servers=True)
