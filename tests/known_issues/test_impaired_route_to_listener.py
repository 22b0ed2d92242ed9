"""A call stays on a relay whose route to the listener is slow or lossy, beside two clean relays.

Expected (P2): audio resumes within 300 ms while one path works and meets the deadline, and each
frame takes a path that can meet it.
"""

import time

import pytest

from lab import LinkProfile, Nat

MIN_ON_TIME_RATIO = 0.95
CALL_COUNT = 4
"""A timeout at the start of the fault moves some calls to another relay by chance."""
RECOVERY_DURATION_S = 12
"""Longer than the 10 s after which a device accepts a higher base delay."""


def delay_route(server, phone):
    """Add 80 ms from `server` to `phone`. Every other route stays as it is."""
    device = f"to-{phone.name}"
    port = server.create_device(device)
    port.segment = server.wired.port.segment
    port.uplink = LinkProfile(delay_ms=80)
    server.sandbox.configure_ports(port)
    address = phone.lte.network.public_address
    server.run_script(f"ip link set {device} up; ip route add {address} dev {device}")


def add_route_loss(server, phone):
    """Drop 20% of the packets from `server` to `phone`."""
    server.run_script(f"""nft 'add table ip loss
        add chain ip loss output {{ type filter hook output priority 0; }}
        add rule ip loss output ip daddr {phone.lte.network.public_address} \
            numgen random mod 100 < 20 drop'""")


def start_relayed_stream(lab, fleet, index):
    speaker, listener = (
        fleet.add_phone(f"{name}{index}", lte=lab.add_lte(Nat.SYMMETRIC))
        for name in ("speaker", "listener")
    )
    stream = speaker.start_call(listener, is_talking=False).forward
    stream.sender.start_talking()
    return stream


def measure_on_time_ratio(lab, fleet, impair_route, is_relay_in_use):
    """Return the lowest ratio of `CALL_COUNT` independent calls."""
    streams = [start_relayed_stream(lab, fleet, index) for index in range(CALL_COUNT)]
    time.sleep(3)
    for stream in streams:
        speaker, listener = stream.sender.host, stream.receiver.host
        paths = speaker.get_peer_status(listener)["paths"]
        relay_ip = next(path["remote"] for path in paths if path["role"] == "active").split(":")[0]
        server = next(
            each for each in fleet.servers if (each.wired.ipv4 == relay_ip) == is_relay_in_use
        )
        impair_route(server, listener)
    time.sleep(RECOVERY_DURATION_S)
    start_time = time.monotonic()
    time.sleep(6)
    ratios = [round(stream.get_report(start_time).on_time_ratio, 2) for stream in streams]
    print(f"on_time_ratios={ratios}")
    return min(ratios)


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
