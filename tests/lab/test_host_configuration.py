"""Routing set-ups, bridges and tunnels on the phone itself."""

import time

import pytest
from call_checks import assert_call_continues, print_gaps
from network_checks import add_remote_peer, assert_call_and_files_continue, get_link_names

from lab import wait_until

BRIDGE_COUNT = 20


def add_unstarted_phone(fleet):
    lab = fleet.lab
    return fleet.add_phone("alice", wifi=lab.add_wifi(), lte=lab.add_lte(), start=False)


def assert_lte_takes_over(alice, bob, call):
    alice.wait_for_path(bob, link="lte0")
    failure_time = alice.wifi.fail()
    alice.wait_for_path(bob, link="lte0", role="active")
    assert_call_and_files_continue(call)
    print_gaps(call, failure_time)


def test_policy_routing_by_source_address(fleet):
    bob = add_remote_peer(fleet)
    alice = add_unstarted_phone(fleet)
    # A packet that misses its rule fails, instead of leaving by the bound device regardless.
    alice.run_script(f"""
        ip route del default dev lte0
        ip route add default via {alice.lte.network.gateways[0]} dev lte0 realm 7 table 7
        ip rule add from {alice.lte.ipv4} table 7
        echo 1 > /proc/sys/net/ipv4/conf/all/rp_filter
        nft 'add table ip audit
             add chain ip audit output {{ type filter hook output priority 0; }}
             add rule ip audit output oifname lte0 rt classid != 7 drop'
    """)
    alice.start()
    assert_lte_takes_over(alice, bob, alice.start_call(bob))


def test_container_bridges_do_not_become_links(fleet):
    bob = add_remote_peer(fleet)
    alice = add_unstarted_phone(fleet)
    alice.start()
    call = alice.start_call(bob)
    alice.run_script(f"""
        for index in $(seq {BRIDGE_COUNT}); do
            ip link add br-$index up type bridge
            ip link add veth$index master br-$index up type veth peer name inner$index
            ip link set inner$index up
            ip address add 172.17.$index.1/24 dev br-$index
        done
    """)
    assert_lte_takes_over(alice, bob, call)
    assert get_link_names(alice) == ["lte0", "wlan0"]


def add_tunnel(lab, link, metric):
    """Give the host of `link` the interface `office`, with a default route of `metric`."""
    concentrator = lab.add_host("concentrator", wired=lab.internet)
    # VXLAN drops frames from its own MAC address, so the two ends need distinct ones.
    tunnel = "ip link add office up address 02:00:00:00:00:0{} arp off type vxlan id 1 dstport 4789"
    tunnel += " nolearning"
    public_address = link.network.public_address
    link.network.router.run_script(f"""nft '
        insert rule inet router forward ct status dnat accept
        add chain inet router prerouting {{ type nat hook prerouting priority dstnat; }}
        add rule inet router prerouting iifname wan udp dport 4789 dnat ip to {link.ipv4}'""")
    concentrator.run_script(f"""
        {tunnel.format(1)} remote {public_address} dev eth0
        ip neighbor add 10.200.0.2 lladdr 02:00:00:00:00:02 dev office
        ip address add 10.200.0.1/24 dev office
        echo 1 > /proc/sys/net/ipv4/ip_forward
        nft 'add table ip vpn
             add chain ip vpn output {{ type nat hook postrouting priority srcnat; }}
             add rule ip vpn output ip saddr 10.200.0.0/24 oifname eth0 masquerade'
    """)
    link.host.run_script(f"""
        {tunnel.format(2)} remote {concentrator.wired.ipv4} dev {link.name}
        ip neighbor add 10.200.0.1 lladdr 02:00:00:00:00:01 dev office
        ip address add 10.200.0.2/24 dev office
        ip route add default via 10.200.0.1 dev office metric {metric}
    """)


@pytest.mark.parametrize("is_excluded", [False, True])
def test_tunnel_over_wifi_is_not_the_standby(lab, fleet, is_excluded):
    bob = add_remote_peer(fleet)
    alice = add_unstarted_phone(fleet)
    add_tunnel(lab, alice.wifi, metric=500)
    alice.start(*(["--exclude-link", "off*"] if is_excluded else []))
    call = alice.start_call(bob)
    if is_excluded:
        call.wait_for_audio()
        assert get_link_names(alice) == ["lte0", "wlan0"]
        assert alice.run_script("cat /proc/net/dev | awk '/office/ {print $11}'").strip() == "0"
        assert "10.200.0.2" not in str(bob.run_command("lookup", "alice"))
    else:
        alice.wait_for_path(bob, link="office")
        alice.wait_for_path(bob, link="lte0", role="standby")
    assert_lte_takes_over(alice, bob, call)


def test_tunnel_over_metered_link_carries_no_file(lab, fleet, tmp_path):
    mesh = lab.add_mesh()
    bob = fleet.add_phone("bob", mesh=mesh, wifi=lab.add_wifi())
    alice = fleet.add_phone("alice", mesh=mesh, lte=lab.add_lte(), start=False)
    add_tunnel(lab, alice.lte, metric=50)
    alice.start("--metered", "lte*")
    path = tmp_path / "map.bin"
    path.write_bytes(bytes(20_000_000))
    alice.start_transfer(bob, path).wait_for_success(120)
    assert "office" in get_link_names(alice)
    assert alice.lte.get_counters().sent_bytes < 200_000


@pytest.mark.parametrize(
    ("command", "is_metered"),
    [
        ("ip rule add fwmark 7 table 7", True),
        ("ip rule add to {server} table 7", True),
        ("ip route add {server}/31 via {gateway} dev lte0", True),
        ("ip route add {server} dev lte0", True),
        ("ip rule add from {source} table 7", False),
    ],
)
def test_tunnel_is_metered_once_routing_can_pin_it_to_lte(lab, fleet, command, is_metered):
    alice = add_unstarted_phone(fleet)
    add_tunnel(lab, alice.lte, metric=500)
    gateway = alice.lte.network.gateways[0]
    alice.run_script(f"""
        ip route add default via {alice.wifi.network.gateways[0]} dev wlan0 metric 1
        ip route add default via {gateway} dev lte0 table 7
    """)
    alice.start("--metered", "lte*")

    def is_tunnel_metered():
        links = alice.run_command("status")["links"]
        return any(link["name"] == "office" and link["metered"] for link in links)

    assert not is_tunnel_metered()
    alice.run_script(command.format(server="192.0.2.8", gateway=gateway, source=alice.lte.ipv4))
    if is_metered:
        wait_until(is_tunnel_metered, "a metered tunnel")
    else:
        time.sleep(1)
        assert not is_tunnel_metered()


@pytest.mark.parametrize("allows_files", [False, True])
def test_gateway_forwards_no_file_through_a_tunnel_over_lte(lab, fleet, tmp_path, allows_files):
    mesh = lab.add_mesh()
    carol = fleet.add_phone("carol", lte=lab.add_lte(), mesh=mesh, start=False)
    add_tunnel(lab, carol.lte, metric=50)
    # As with a VPN's kill switch, the tunnel is the only uplink that works.
    carol.run_script("""nft 'add table inet vpn
        add chain inet vpn output { type filter hook output priority 0; }
        add rule inet vpn output oifname lte0 udp dport 4789 accept
        add rule inet vpn output oifname lte0 meta l4proto { tcp, udp } drop'""")
    carol.start(*(["--gateway-cellular-files"] if allows_files else []))
    alice = fleet.add_phone("alice", mesh=mesh)
    bob = fleet.add_phone("bob", wifi=lab.add_wifi())
    path = tmp_path / "map.bin"
    path.write_bytes(bytes(100_000))
    alice.start_call(bob).wait_for_audio()
    assert "office" in get_link_names(carol)
    transfer = alice.start_transfer(bob, path)
    if allows_files:
        transfer.wait_for_success()
    else:
        time.sleep(5)
        assert not any(event["acknowledged_bytes"] for event in transfer.get_events("progress"))
        assert transfer.is_running


def test_captive_portal_is_only_a_dead_link(fleet):
    bob = add_remote_peer(fleet)
    alice = add_unstarted_phone(fleet)
    alice.wifi.network.fail_backhaul()
    alice.start()
    call = alice.start_call(bob)
    assert_call_and_files_continue(call)
    time.sleep(1)
    assert get_link_names(alice) == ["lte0", "wlan0"]

    alice.wifi.network.restore_backhaul()
    alice.wait_for_path(bob, link="wlan0", role="active")
    assert_call_continues(call)
