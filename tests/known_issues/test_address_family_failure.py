"""One address family of a dual-stack link is broken or slow, while the other works.

Expected (P2): audio resumes within 300 ms while one path works and meets the deadline.
"""

import time

import pytest

from lab import Fleet, LinkProfile, Nat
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


def measure_gap_ms(lab, failed_family, listener_count, ipv6_delay_ms=None):
    """`failed_family` is the nftables family that the speaker's router stops forwarding."""
    fleet = start_dual_stack_fleet(lab)
    if ipv6_delay_ms is None:
        network = lab.add_wifi(Nat.SYMMETRIC, ipv6=True)
    else:
        network = add_dual_stack_wifi(lab, ipv4_delay_ms=0, ipv6_delay_ms=ipv6_delay_ms)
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


@pytest.mark.parametrize("listener_count", [1, 3])
def test_speaker_continues_over_ipv6_when_ipv4_fails(lab, listener_count):
    assert measure_gap_ms(lab, "ip", listener_count) <= MAX_GAP_MS


def test_speaker_continues_over_ipv4_when_ipv6_fails(lab):
    assert measure_gap_ms(lab, "ip6", listener_count=3) <= MAX_GAP_MS


@pytest.mark.xfail(reason="core10-1", raises=AssertionError)
def test_call_continues_over_a_much_slower_ipv6_when_ipv4_fails(lab):
    assert measure_gap_ms(lab, "ip", listener_count=1, ipv6_delay_ms=45) <= MAX_GAP_MS


def add_dual_stack_wifi(lab, ipv4_delay_ms, ipv6_delay_ms):
    """Return a Wi-Fi whose backhaul has a separate, symmetric delay for each family."""
    network = lab.add_wifi(Nat.SYMMETRIC, ipv6=True)
    router = network.router
    ipv4_port, ipv6_port = router.wan_port, router.create_device("wan6")
    ipv6_port.segment = ipv4_port.segment
    ipv6_port.routes = [route for route in ipv4_port.routes if route.version == 6]
    ipv4_port.routes = [route for route in ipv4_port.routes if route.version == 4]
    ipv4_port.uplink = ipv4_port.downlink = LinkProfile(delay_ms=ipv4_delay_ms)
    ipv6_port.uplink = ipv6_port.downlink = LinkProfile(delay_ms=ipv6_delay_ms)
    router.run_script("""
        ip link set wan6 up
        ip -6 route replace ::/0 dev wan6
        nft insert rule inet router forward iifname lan oifname wan6 accept
    """)
    lab.sandbox.configure_ports(ipv4_port, ipv6_port)
    return network


def measure_on_time_ratio(lab, **delays_ms):
    fleet = start_dual_stack_fleet(lab)
    speaker = fleet.add_phone("speaker", wifi=add_dual_stack_wifi(lab, **delays_ms))
    call = speaker.start_call(fleet.add_phone("listener", lte=lab.add_lte(Nat.SYMMETRIC)))
    time.sleep(20)
    ratios = [stream.get_report(time.monotonic() - 5).on_time_ratio for stream in call.streams]
    print(ratios)
    return min(ratios)


def test_speaker_uses_ipv6_when_ipv4_is_too_slow(lab):
    assert measure_on_time_ratio(lab, ipv4_delay_ms=80, ipv6_delay_ms=0) >= 0.95


def test_speaker_uses_ipv4_when_ipv6_is_too_slow(lab):
    assert measure_on_time_ratio(lab, ipv4_delay_ms=0, ipv6_delay_ms=80) >= 0.95
