"""A gap over 300 ms when servers and a NAT mapping fail with the network.

Both phones lose Wi-Fi, the speaker's LTE NAT rebinds, and two of the three servers fail.

Expected: audio resumes within 300 ms, because LTE and the third relay still work.
"""

import time
from dataclasses import replace

import pytest
from history_support import MAX_GAP_MS, measure_delivery, start_application

from lab import LTE, Nat

pytestmark = pytest.mark.xfail(reason="known-4")


def measure_gaps_ms(lab, fleet, is_compound):
    gaps_ms = []
    for index, live_server in enumerate(fleet.servers):
        speaker, listener = (
            start_application(
                fleet,
                name,
                wifi=lab.add_wifi(),
                lte=lab.add_lte(Nat.SYMMETRIC, replace(LTE, delay_ms=42)),
            )
            for name in (f"speaker{index}", f"listener{index}")
        )
        speaker.open_call(listener)
        speaker.start_talking()
        time.sleep(3)

        start_time = time.monotonic()
        server_links = []
        if is_compound:
            server_links = [server.wired for server in fleet.servers if server is not live_server]
            speaker.phone.lte.network.rebind_nat()
        lab.fail_links(speaker.phone.wifi, listener.phone.wifi, *server_links)
        time.sleep(3)
        gaps_ms.append(measure_delivery(speaker, listener, start_time).gap_ms)
        lab.restore_links(*server_links)
        speaker.stop_talking()
    print(gaps_ms)
    return gaps_ms


def test_failover_with_a_rebind_and_two_dead_servers(lab, fleet):
    assert max(measure_gaps_ms(lab, fleet, is_compound=True)) <= MAX_GAP_MS
