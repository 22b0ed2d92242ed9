"""A call stays on a relay whose route to the listener is slow or lossy, beside two clean relays.

Expected (P2): audio resumes within 300 ms while one path works and meets the deadline, and each
frame takes a path that can meet it.
"""

import time

import pytest

from lab import LinkProfile, Nat

MIN_ON_TIME_RATIO = 0.95
RECOVERY_DURATION_S = 12
"""Longer than the 10 s after which a device accepts a higher base delay."""


def delay_route(server, phone):
    """Add 80 ms from `server` to `phone`. Every other route stays as it is."""
    port = server.create_device("detour")
    port.segment = server.wired.port.segment
    server.sandbox.configure_ports(port)
    address = phone.lte.network.public_address
    server.run_script(f"ip link set detour up; ip route add {address} dev detour")
    # After one large step, a timeout sometimes moves the call to another relay.
    for delay_ms in range(10, 90, 10):
        port.uplink = LinkProfile(delay_ms=delay_ms)
        server.sandbox.configure_ports(port)
        time.sleep(0.1)


def add_route_loss(server, phone):
    """Drop 20% of the packets from `server` to `phone`."""
    server.run_script(f"""nft 'add table ip loss
        add chain ip loss output {{ type filter hook output priority 0; }}
        add rule ip loss output ip daddr {phone.lte.network.public_address} \
            numgen random mod 100 < 20 drop'""")


def measure_on_time_ratio(lab, fleet, impair_route, is_relay_in_use):
    speaker, listener = (
        fleet.add_phone(name, lte=lab.add_lte(Nat.SYMMETRIC)) for name in ("speaker", "listener")
    )
    stream = speaker.start_call(listener, is_talking=False).forward
    stream.sender.start_talking()
    time.sleep(3)
    paths = speaker.get_peer_status(listener)["paths"]
    relay_ip = next(path["remote"] for path in paths if path["role"] == "active").split(":")[0]
    server = next(
        each for each in fleet.servers if (each.wired.ipv4 == relay_ip) == is_relay_in_use
    )
    impair_route(server, listener)
    time.sleep(RECOVERY_DURATION_S)
    start_time = time.monotonic()
    time.sleep(6)
    ratio = stream.get_report(start_time).on_time_ratio
    print(f"on_time_ratio={ratio:.2f}")
    return ratio


@pytest.mark.xfail(reason="core10-6", raises=AssertionError)
def test_call_leaves_a_relay_with_a_slow_route_to_the_listener(lab, fleet):
    assert measure_on_time_ratio(lab, fleet, delay_route, is_relay_in_use=True) >= MIN_ON_TIME_RATIO


@pytest.mark.xfail(reason="core10-7", raises=AssertionError)
def test_call_leaves_a_relay_with_a_lossy_route_to_the_listener(lab, fleet):
    ratio = measure_on_time_ratio(lab, fleet, add_route_loss, is_relay_in_use=True)
    assert ratio >= MIN_ON_TIME_RATIO


@pytest.mark.parametrize("impair_route", [delay_route, add_route_loss])
def test_call_is_unaffected_by_the_route_of_another_relay(lab, fleet, impair_route):
    ratio = measure_on_time_ratio(lab, fleet, impair_route, is_relay_in_use=False)
    assert ratio >= MIN_ON_TIME_RATIO
