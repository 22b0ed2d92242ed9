"""An interface gets a preferred IPv6 address while a call is open and nobody speaks.

Expected: the device leaves a working address only between calls.
"""

import time
from ipaddress import IPv6Address, ip_network

import pytest

from lab import Fleet

pytestmark = pytest.mark.xfail(reason="limits-20")


def assert_address_is_kept(lab, *, is_talking):
    fleet = Fleet(lab, use_ipv6=True)
    fleet.start_servers()
    alice, bob = (
        fleet.add_phone(name, wifi=lab.add_wifi(ipv4=False, ipv6=True)) for name in ("alice", "bob")
    )
    call = alice.start_call(bob)
    call.wait_for_audio()
    if not is_talking:
        call.stop_talking()
    time.sleep(7)
    initial_addresses = alice.run_command("status")["links"][0]["addresses"]
    new_address = IPv6Address(alice.wifi.ipv6) + 100
    alice.wifi.port.routes.append(ip_network(new_address))
    lab.sandbox.configure_ports(alice.wifi.port)
    alice.run_script(f"""
        ip address add {new_address}/64 dev wlan0 nodad
        ip address change {alice.wifi.ipv6}/64 dev wlan0 preferred_lft 0
    """)
    time.sleep(4)
    assert alice.run_command("status")["links"][0]["addresses"] == initial_addresses


def test_silent_call_keeps_its_address(lab):
    assert_address_is_kept(lab, is_talking=False)
