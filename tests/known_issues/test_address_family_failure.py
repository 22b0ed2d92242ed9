"""A dual-stack link loses IPv4, and its speaker is silent for seconds although IPv6 works.

Expected (P2): audio resumes within 300 ms while one working path remains.
"""

import time

import pytest

from lab import Fleet, Nat
from lab.services import NameServer

MAX_GAP_MS = 300


def start_dual_stack_fleet(lab):
    name_server = NameServer(lab)

    def publish_names(servers):
        records = {f"{each.name}.test": [each.wired.ipv4, each.wired.ipv6] for each in servers}
        name_server.serve(records)
        return list(records)

    fleet = Fleet(lab, get_hosts=publish_names)
    fleet.start_servers()
    return fleet


def measure_gap_ms(lab, failed_family, listener_count):
    """`failed_family` is the nftables family that the speaker's router stops forwarding."""
    fleet = start_dual_stack_fleet(lab)
    network = lab.add_wifi(Nat.SYMMETRIC, ipv6=True)
    speaker = fleet.add_phone("speaker", wifi=network)
    listeners = [
        fleet.add_phone(f"listener{index}", lte=lab.add_lte(Nat.SYMMETRIC))
        for index in range(listener_count)
    ]
    streams = speaker.start_group_call(listeners, [speaker, listeners[0]])
    gaps_ms = []
    # The gap depends on the phase of the periodic proofs, which are 4 s apart.
    for _ in range(3):
        time.sleep(5)
        start_time = time.monotonic()
        network.router.run_script(f"""nft 'add table {failed_family} outage
            add chain {failed_family} outage forward {{
                type filter hook forward priority -5; policy drop; }}'""")
        time.sleep(4)
        network.router.run_script(f"nft delete table {failed_family} outage")
        gaps_ms.append(max(stream.get_report(start_time).gap_ms for stream in streams))
    print(gaps_ms)
    return max(gaps_ms)


@pytest.mark.xfail(reason="core10-1", raises=AssertionError)
@pytest.mark.parametrize("listener_count", [1, 3])
def test_speaker_continues_over_ipv6_when_ipv4_fails(lab, listener_count):
    assert measure_gap_ms(lab, "ip", listener_count) <= MAX_GAP_MS


def test_speaker_continues_over_ipv4_when_ipv6_fails(lab):
    assert measure_gap_ms(lab, "ip6", listener_count=3) <= MAX_GAP_MS
