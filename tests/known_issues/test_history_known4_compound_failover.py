"""A gap over 300 ms when servers fail at about the same time as a phone's network.

Expected: audio resumes within 300 ms, because another link and another relay still work.
"""

import time
from dataclasses import replace
from pathlib import Path

import pytest
from history_support import MAX_GAP_MS, measure_delivery, start_application
from simulator_support import run_scenario

from lab import LTE, Nat

pytestmark = pytest.mark.xfail(reason="known-4")


def test_audio_resumes_after_rebinds_at_both_ends():
    violations, _ = run_scenario(Path(__file__).with_name("rebinds_at_both_ends.toml"))
    assert [each for each in violations if each["check"] == "slow_resume"] == []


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
    """Both phones lose Wi-Fi, the speaker's LTE NAT rebinds, and two of three servers fail."""
    assert max(measure_gaps_ms(lab, fleet, is_compound=True)) <= MAX_GAP_MS
