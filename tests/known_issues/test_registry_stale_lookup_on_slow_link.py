"""On a link with 600 ms of RTT, a lookup is stale although two home servers are up.

Expected: with two of three home servers up and caught up, the lookup is current.
"""

import time
from dataclasses import replace

import pytest
from registry_support import Pool, drop_replication_input, remove_partition, run_lookup

from lab import LTE

pytestmark = pytest.mark.xfail(reason="registry-6")

SERVER_AVOIDANCE_S = 10
"""How long a device avoids a server after a timeout."""


def check_lookups(lab, delay_ms):
    pool = Pool(lab)
    alice = pool.fleet.add_phone("alice", lte=lab.add_lte(profile=replace(LTE, delay_ms=delay_ms)))
    pool.fleet.add_phone("bob", lte=lab.add_lte())
    failures = {}
    for server in pool.servers:
        time.sleep(SERVER_AVOIDANCE_S + 1)
        drop_replication_input(server, pool.servers)
        if (record := run_lookup(alice, "bob")).get("stale", True):
            failures[server.name] = record.get("error") or f"stale, age_ms {record['age_ms']}"
        remove_partition(server)
    assert failures == {}


def test_lookup_over_satellite_link_is_current_with_two_servers(lab):
    check_lookups(lab, delay_ms=300)
