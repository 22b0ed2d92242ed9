"""With one server down, a revocation takes the quorum away while a large map downloads.

The fleet has 8,000 revocations. s3 is down, and s2 is 100 ms of RTT away from the others.

Expected: "With two of a device's three home servers up and caught up, ... lookups are
current."
"""

import time

import pytest
from operator_support import create_pool, run_phone_command, wait_for_result

from lab.link_profile import LinkProfile

pytestmark = pytest.mark.xfail(reason="ops-14")


def check_lookups_are_current(lab, revoked_count):
    operator, servers = create_pool(lab)
    names = [f"p{index}" for index in range(revoked_count)]
    operator.check_command("fleet", "enroll", "lost", *names)
    operator.check_command("fleet", "revoke", *names)
    operator.check_command("fleet", "enroll", "alice", "bob")
    alice, bob = operator.deploy_phone("alice"), operator.deploy_phone("bob")
    alice.start()
    bob.start()
    servers[1].wired.set_profile(LinkProfile(delay_ms=50))
    servers[2].process.kill()
    time.sleep(2)

    revocation = operator.start_command("fleet", "revoke", "lost")
    revocation.wait_for_event("devices_revoked")
    time.sleep(0.2)
    lookup = run_phone_command(alice, "lookup", "bob")

    assert wait_for_result(revocation).exit_status == 0
    assert [event["stale"] for event in lookup.events] == [False], lookup.stderr


def test_lookups_are_current_during_revocation_with_large_map(lab):
    check_lookups_are_current(lab, revoked_count=8000)
