"""With `--relay-xdp`, idle phones are unreachable after the server's router changes its MAC
address.

The router announces the change by a gratuitous ARP, as a standby router does, so the server's
kernel has the new address at once.

Promises: R21 (forwarding rules are unchanged), R15 (an idle device stays reachable), C15.
docs/relay.md states the mechanism ("A datagram leaves through the router that delivered the
last proof"), but not this effect.

Expected: 1 s after the change, a relayed call connects at once, as without XDP (0.1 s).
"""

import time

import pytest
from field_support import add_relayed_phones, summarize_events

from lab import Fleet, wait_until

pytestmark = pytest.mark.xfail(reason="field-8")


def check_call_after_router_change(lab, uses_xdp, changes_address):
    router = lab.add_host("edge", wired=lab.internet)
    fleet = Fleet(lab, 1, get_hosts=lambda servers: [router.wired.ipv4])
    (server,) = fleet.servers
    server.wired.set_down()
    # The lab's own links have no ARP, so a plain veth pair joins the server to its router.
    lab.sandbox.run_script("ip link add lan0 netns edge type veth peer name eth1 netns server1")
    router.run_script(f"""
        ip address add 10.9.0.1/24 dev lan0; ip link set lan0 up; ethtool -K lan0 tx off
        echo 1 | tee /proc/sys/net/ipv4/ip_forward /proc/sys/net/ipv4/conf/lan0/arp_notify
        nft add table ip nat
        nft add chain ip nat inbound '{{ type nat hook prerouting priority dstnat; }}'
        nft add chain ip nat outbound '{{ type nat hook postrouting priority srcnat; }}'
        nft add rule ip nat inbound iifname eth0 dnat to 10.9.0.2
        nft add rule ip nat outbound oifname eth0 snat to {router.wired.ipv4}
    """)
    server.run_script("""
        ip address add 10.9.0.2/24 dev eth1; ip link set eth1 up; ethtool -K eth1 tx off
        ip route add default via 10.9.0.1
    """)
    # One queue per thread, as docs/relay.md asks.
    server.start("--relay-threads=1", *(["--relay-xdp=eth1"] if uses_xdp else []))
    alice, _ = add_relayed_phones(lab, fleet, "alice", "bob")
    time.sleep(2)
    if changes_address:
        router.run_script("ip link set lan0 address 02:00:00:00:09:02")
        time.sleep(1)
        assert "02:00:00:00:09:02" in server.run_script("ip neighbour show 10.9.0.1")
    start_time = time.monotonic()
    call = alice.start_command("call", "bob", "--silent")
    event = wait_until(lambda: call.events, "an event of the call", 45)[0]
    print(summarize_events(call, start_time))
    assert event["event"] == "call_connected", event
    assert event["lab_time"] - start_time < 3


def test_xdp_follows_router(lab):
    check_call_after_router_change(lab, uses_xdp=True, changes_address=True)
