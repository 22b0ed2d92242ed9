"""An idle phone has no coverage while all of its home servers are replaced and stopped."""

import time

import pytest
from operator_support import can_call, create_pool_with_pending_servers


@pytest.mark.xfail(reason="ops6-6")
def test_idle_phone_is_reachable_when_its_coverage_returns(lab):
    operator, servers, _, (alice, bob) = create_pool_with_pending_servers(lab)
    time.sleep(5)  # The phones download the map with the pending servers.
    bob.lte.fail()
    operator.check_command("pool", "remove", *(server.name for server in servers))
    time.sleep(5)
    for server in servers:
        server.process.kill()
    bob.lte.restore()
    assert can_call(alice, "bob")
