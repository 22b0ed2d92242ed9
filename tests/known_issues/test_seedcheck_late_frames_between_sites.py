"""With servers on two sites, a queue between the sites makes every frame of a new call late.

Two sites are 41 ms apart, and each has six of twelve servers. Five phones per site register
on idle links. Another host's upload then holds about 85 ms of queue on the first site's
uplink, and each of its phones calls one of the other site. Frames take 123 ms, and the way
back 41 ms.

Expected: no frame is delivered more than 110 ms after `send_frame`.
"""

import time

import pytest
from calls_support import add_agent, connect_call, start_upload, summarize_stream

from lab import WIRED, Fleet, LinkProfile, Nat

pytestmark = pytest.mark.xfail(reason="seedcheck-1")

DEADLINE_MS = 110
PAIR_COUNT = 5
WINDOW_PACKET_COUNT = 96


def check_no_late_frame(lab, has_on_site_servers):
    sites = [lab.add_wifi(Nat.NONE), lab.add_wifi(Nat.NONE)]
    for site, rate_mbit_s in zip(sites, (4, 20), strict=False):
        site.set_backhaul_profile(LinkProfile(delay_ms=15, rate_mbit_s=rate_mbit_s, queue_ms=400))

    def attach_servers(servers):
        for index, server in enumerate(servers if has_on_site_servers else []):
            server.wired.attach(sites[index % 2], WIRED)
        return [server.wired.ipv4 for server in servers]

    fleet = Fleet(lab, 12, get_hosts=attach_servers)
    fleet.start_servers()
    pairs = [
        (
            add_agent(fleet, f"alice{index}", wifi=sites[0]),
            add_agent(fleet, f"bob{index}", wifi=sites[1]),
        )
        for index in range(PAIR_COUNT)
    ]
    upload_hosts = (
        lab.add_host("camera", wifi=sites[0]),
        lab.add_host("storage", wired=lab.internet),
    )
    time.sleep(3)
    start_upload(*upload_hosts, WINDOW_PACKET_COUNT)
    time.sleep(1)
    calls = [connect_call(alice, bob, talk={}) for alice, bob in pairs]
    time.sleep(20)
    late_counts = [
        sum(frame["delay_ms"] > DEADLINE_MS for frame in bob.get_events("received"))
        for _, bob in pairs
    ]
    delays_ms = [
        summarize_stream(alice, alice_call, bob, bob_call)["median_delay_ms"]
        for (alice, bob), (alice_call, bob_call) in zip(pairs, calls, strict=False)
    ]
    print("late_counts", has_on_site_servers, late_counts, "median delays", delays_ms)
    assert not any(late_counts), late_counts


def test_queue_between_sites_causes_no_late_frame(lab):
    check_no_late_frame(lab, has_on_site_servers=True)
