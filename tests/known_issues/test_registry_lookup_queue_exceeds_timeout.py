"""With part of the pool unreachable, queued lookups take 10 s instead of at most 4 s.

A dispatcher starts 1,000 lookups while three of six servers are down.

Expected: each lookup is answered or refused within 4 s.
"""

import pytest
from registry_support import LookupClient, Pool

pytestmark = pytest.mark.xfail(reason="registry-16")

LOOKUP_COUNT = 1000
MAX_DURATION_S = 5
"""The promised 4 s, and a margin for a busy machine."""


def check_lookups(lab, stopped_server_count):
    pool = Pool(lab, 6)
    pool.wait_until_up()
    client = LookupClient(pool.fleet.add_phone("dispatcher", lte=lab.add_lte(), start=False))
    for server in pool.servers[:stopped_server_count]:
        server.process.kill()
    results = client.run_lookups(f"phone{index}" for index in range(LOOKUP_COUNT))
    assert max(result["duration_s"] for result in results) <= MAX_DURATION_S


def test_lookups_end_within_timeout_with_half_of_pool_down(lab):
    check_lookups(lab, stopped_server_count=3)
