"""An IPv6-only cellular link is no standby while the resolver is that of an IPv4 Wi-Fi.

Expected (P2): audio resumes within 300 ms while one working path remains.
"""

import time
from ipaddress import IPv4Address, IPv6Network

import pytest

from lab import Nat
from lab.services import NameServer, start_nat64_gateway

MAX_GAP_MS = 300
NAT64_PREFIX = IPv6Network("2001:db8:64::/96")
DISCOVERY_ADDRESS = IPv4Address("192.0.0.170")
PLAIN_RECORDS = {"ipv4only.arpa": [str(DISCOVERY_ADDRESS)]}
DNS64_RECORDS = {"ipv4only.arpa": [str(NAT64_PREFIX[int(DISCOVERY_ADDRESS)])]}


def measure_gap_ms(lab, fleet, wifi_records, is_silent=False):
    """The resolver answers with `wifi_records` until Wi-Fi is down, and then as the carrier's."""
    start_nat64_gateway(lab, NAT64_PREFIX)
    name_server = NameServer(lab)
    name_server.serve(wifi_records)
    alice = fleet.add_phone("alice", wifi=lab.add_wifi(), lte=lab.add_lte(ipv4=False, ipv6=True))
    call = alice.start_call(fleet.add_phone("bob", lte=lab.add_lte(Nat.SYMMETRIC)))
    time.sleep(10)
    start_time = (alice.wifi.fail() if is_silent else alice.wifi.set_down()) - 0.2
    name_server.serve(DNS64_RECORDS)
    call.wait_for_audio()
    gaps_ms = [stream.get_report(start_time).gap_ms for stream in call.streams]
    print(gaps_ms)
    return max(gaps_ms)


def test_call_fails_over_to_nat64_whose_prefix_only_the_carrier_resolves(lab, fleet):
    assert measure_gap_ms(lab, fleet, PLAIN_RECORDS) <= MAX_GAP_MS


@pytest.mark.xfail(reason="core10-4", raises=AssertionError)
def test_call_fails_over_to_an_unknown_prefix_when_wifi_fails_silently(lab, fleet):
    assert measure_gap_ms(lab, fleet, PLAIN_RECORDS, is_silent=True) <= MAX_GAP_MS


def test_call_fails_over_to_nat64_whose_prefix_is_known(lab, fleet):
    assert measure_gap_ms(lab, fleet, DNS64_RECORDS) <= MAX_GAP_MS
