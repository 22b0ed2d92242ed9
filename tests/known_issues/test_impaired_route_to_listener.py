"""A call is slow to leave a relay whose route to the listener is slow or lossy.

Expected (P2): audio resumes within 300 ms while one path works and meets the deadline, and each
frame takes a path that can meet it.
"""

import time

import pytest

from lab import LinkProfile, Nat

MAX_IMPAIRED_SPAN_MS = 300
CALL_COUNT = 4
"""A timeout at the start of the fault moves some calls to another relay by chance."""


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


@pytest.mark.xfail(reason="core10-6, core10-7", raises=AssertionError)
@pytest.mark.parametrize("impair_route", [delay_route, add_route_loss])
def test_call_leaves_the_relay_within_300_ms(lab, fleet, impair_route):
    streams = [start_relayed_stream(lab, fleet, index) for index in range(CALL_COUNT)]
    time.sleep(3)
    start_times = []
    for stream in streams:
        speaker, listener = stream.sender.host, stream.receiver.host
        paths = speaker.get_peer_status(listener)["paths"]
        relay_ip = next(path["remote"] for path in paths if path["role"] == "active").split(":")[0]
        impair_route(next(each for each in fleet.servers if each.wired.ipv4 == relay_ip), listener)
        start_times.append(time.monotonic() + MAX_IMPAIRED_SPAN_MS / 1000)
    time.sleep(4)
    ratios = [
        stream.get_report(start_time).on_time_ratio
        for stream, start_time in zip(streams, start_times, strict=True)
    ]
    assert min(ratios) == 1
