"""A speaker on an IPv6-only network talks to a group in a pool with one IPv4-only server."""

import dataclasses
import os
import shutil
import time
from ipaddress import IPv4Address, IPv6Network

import pytest
from groups_support import open_group, start_applications

from lab import WIRED, Fleet, Nat
from lab.services import NameServer, start_nat64_gateway

NAT64_PREFIX = IPv6Network("2001:db8:64::/96")
DISCOVERY_ADDRESS = IPv4Address("192.0.0.170")
NEAREST_SERVER_INDEX = 1
"""That server is a home of each listener, and not of the speaker."""


@pytest.mark.skipif(
    not (shutil.which("tayga", path="/usr/sbin") and os.access("/dev/net/tun", os.W_OK)),
    reason="needs the package tayga and access to /dev/net/tun",
)
@pytest.mark.parametrize("has_ipv6", [True, False])
def test_listeners_lose_no_frames(lab, has_ipv6):
    start_nat64_gateway(lab, NAT64_PREFIX)
    name_server = NameServer(lab)

    def publish_names(servers):
        records = {f"{each.name}.test": [each.wired.ipv4, each.wired.ipv6] for each in servers}
        host_names = list(records)
        if not has_ipv6:
            records[host_names[NEAREST_SERVER_INDEX]].pop()
        name_server.serve(records | {"ipv4only.arpa": [str(NAT64_PREFIX[int(DISCOVERY_ADDRESS)])]})
        return host_names

    fleet = Fleet(lab, 6, get_hosts=publish_names)
    for index, server in enumerate(fleet.servers):
        if index != NEAREST_SERVER_INDEX:
            server.wired.set_profile(dataclasses.replace(WIRED, delay_ms=20))
    fleet.start_servers()
    networks = [lab.add_wifi(ipv4=False, ipv6=True), *(lab.add_wifi(Nat.SYMMETRIC) for _ in "123")]
    speaker, *listeners = start_applications(
        [
            fleet.add_phone(f"p{index}", start=False, wifi=network)
            for index, network in enumerate(networks)
        ]
    )
    time.sleep(4)
    calls = open_group(speaker, listeners)
    time.sleep(2)
    start_time = time.monotonic()
    speaker.run_request("start_talking", calls[speaker.name])
    time.sleep(13)
    gaps_ms = [
        [listener.get_gap_ms(speaker, time_s, time_s + 3) for listener in listeners]
        for time_s in (start_time, start_time + 9)
    ]
    assert min(map(max, gaps_ms)) < 60, gaps_ms
