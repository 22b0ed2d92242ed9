"""A relay that restarts on a recreated machine."""

import time

from lab import Fleet, Nat, wait_until
from lab.fleet import SERVER_PORT
from lab.link_profile import WIRED

PROOF_REQUEST = b"\x6a"


def forward_public_address(server):
    network = server.wired.network
    network.router.run_script(f"""nft -f - <<END
        flush ruleset
        table ip router {{
            chain prerouting {{
                type nat hook prerouting priority dstnat; iifname wan dnat to {server.wired.ipv4};
            }}
            chain postrouting {{
                type nat hook postrouting priority srcnat;
                oifname wan snat to {network.public_address};
            }}
        }}\nEND
        conntrack --flush""")


def test_relay_with_a_new_private_address_asks_its_devices_for_proofs(lab):
    def move_behind_nat(servers):
        servers[0].wired.attach(lab.add_wifi(profile=WIRED, name="cloud"))
        forward_public_address(servers[0])
        return [servers[0].wired.network.public_address]

    fleet = Fleet(lab, 1, get_hosts=move_behind_nat)
    fleet.start_servers()
    (server,) = fleet.servers
    alice = fleet.add_phone("alice", wifi=lab.add_wifi(Nat.SYMMETRIC))
    time.sleep(3)
    server.process.terminate()
    server.wired.attach(server.wired.network)
    forward_public_address(server)
    alice.wifi.start_capture()
    server.start()
    wait_until(
        lambda: any(
            packet.source[1] == SERVER_PORT + 1 and packet.payload.startswith(PROOF_REQUEST)
            for packet in alice.wifi.read_capture()
        ),
        "a proof request",
    )
