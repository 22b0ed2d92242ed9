"""Each server's host name has two IPv4 addresses, and the lower one is unreachable.

Expected: the pool map holds all addresses of the name (docs/operations.md), so a phone
registers at the address that works, which DNS also lists.
"""

import pytest
from limits_support import add_remote_peer

from lab import Fleet, wait_until
from lab.errors import LabError
from lab.services import NameServer

pytestmark = pytest.mark.xfail(reason="limits-18")


def has_server_response(lab, unreachable_prefix):
    name_server = NameServer(lab)

    def publish_names(servers):
        name_server.serve(
            {
                f"{server.name}.test": [f"{unreachable_prefix}.{index + 1}", server.wired.ipv4]
                for index, server in enumerate(servers)
            }
        )
        return [f"{server.name}.test" for server in servers]

    fleet = Fleet(lab, get_hosts=publish_names)
    fleet.start_servers()
    bob = add_remote_peer(fleet, start=False)
    bob.start(wait_for="ready")
    try:
        wait_until(lambda: bob.run_command("status")["links"][0]["server_rtt_ms"], "a server's RTT")
    except LabError:
        return False
    return True


def test_phone_reaches_servers_whose_first_address_is_unreachable(lab):
    assert has_server_response(lab, unreachable_prefix="203.0.112")
