"""A direct call beside a silent group call is unaffected by an outage of the pool."""

import time

from lab import Nat
from tests.known_issues.history_support import measure_delivery, start_application

MAX_GAP_MS = 20


def stop_pool(lab, fleet, has_group):
    alice, bob, carol = (
        start_application(fleet, name, lte=lab.add_lte(Nat.PORT_PRESERVING))
        for name in ("alice", "bob", "carol")
    )
    alice.open_call(bob)
    alice.start_talking()
    time.sleep(3)
    if has_group:
        alice.open_group_call([bob, carol], label="crew")
    time.sleep(12)
    print([(path["kind"], path["role"]) for path in alice.run_command("list_paths", peer="bob")])
    failure_time = time.monotonic()
    for server in fleet.servers:
        server.process.kill()
    time.sleep(6)
    report = measure_delivery(alice, bob, failure_time - 1)
    print(report)
    assert report.gap_ms <= MAX_GAP_MS


def test_call_beside_a_silent_group(lab, fleet):
    stop_pool(lab, fleet, has_group=True)
