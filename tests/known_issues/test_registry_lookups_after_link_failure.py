"""Lookups of a crew take seconds, or are refused, just after Wi-Fi fails silently.

The phone also has a working LTE link, and two of three servers are up. It looks up 40
registered phones at once.

Expected: every lookup is current within 1 s. "A lookup has its own budget, and retries on
every pair at once, up to three times."
"""

import time

import pytest
from registry_support import LookupClient, Pool, drop_replication_input

pytestmark = pytest.mark.xfail(reason="registry-12")

CREW_SIZE = 40
MAX_DURATION_S = 1.3
"""The promised 1 s, and a margin for a busy machine."""


def check_lookups(lab, server_fault, fails_wifi):
    pool = Pool(lab)
    pool.wait_until_up()
    names = [f"crew{index}" for index in range(CREW_SIZE)]
    pool.run_command("enroll", *names, group="fleet")
    for name in names:
        state_directory = pool.fleet.directory / "devices" / name
        phone = pool.servers[1].start_program(
            "roamlink", "up", "--json", "--state-dir", state_directory
        )
        phone.wait_for_event("registered")
        phone.kill()
    alice = pool.fleet.add_phone("alice", wifi=lab.add_wifi(), lte=lab.add_lte(), start=False)
    client = LookupClient(alice)
    time.sleep(2)

    if server_fault == "crash":
        pool.servers[0].process.kill()
    else:
        drop_replication_input(pool.servers[0], pool.servers)
    if fails_wifi:
        alice.wifi.fail()
    results = client.run_lookups(names)
    failures = [
        result
        for result in results
        if not result["has_quorum"] or result["duration_s"] > MAX_DURATION_S
    ]
    assert not failures, f"{len(failures)} of {CREW_SIZE}: {failures}"


@pytest.mark.parametrize("server_fault", ["crash", "partition"])
def test_lookups_are_current_within_one_second(lab, server_fault):
    check_lookups(lab, server_fault, fails_wifi=True)
