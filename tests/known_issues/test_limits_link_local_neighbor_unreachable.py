"""Two phones share a Wi-Fi without DHCP, and only one of them has an IPv4 address.

Both have an IPv6 link-local address. One also has 169.254.1.1, as an old lease or zeroconf
gives it.

Expected: the phones call each other with no server and no configuration.
"""

import pytest
from limits_support import assert_call_connects

from lab import Fleet

pytestmark = pytest.mark.xfail(reason="limits-15")


def call_link_local_neighbor(lab, *, has_ipv4_address):
    fleet = Fleet(lab)
    segment = lab.add_mesh(ipv4=False, ipv6=True)
    alice, bob = (fleet.add_phone(name, wifi=segment, start=False) for name in ("alice", "bob"))
    if has_ipv4_address:
        alice.run_script("ip address add 169.254.1.1/16 dev wlan0")
    for phone in (alice, bob):
        phone.run_script(f"ip address del {phone.wifi.ipv6}/64 dev wlan0")
        phone.start(wait_for="ready")
    assert_call_connects(alice, bob)


def test_phone_with_an_ipv4_address_calls_a_link_local_neighbor(lab):
    call_link_local_neighbor(lab, has_ipv4_address=True)
