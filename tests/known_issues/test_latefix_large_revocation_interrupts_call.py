"""Revoking 300 phones at once still interrupts a call behind a shared link.

The setup is that of ops_map_download_silences_calls.py, but no delta fits one chunk.
"""

import time

import pytest
from operator_support import create_pool, poll_until

from lab.link_profile import LinkProfile

pytestmark = pytest.mark.xfail(reason="latefix-4")

REVOKED_COUNT = 2000
BATCH_COUNT = 300
IDLE_PHONE_COUNT = 30
BACKHAUL = LinkProfile(delay_ms=1, rate_mbit_s=1)
MAX_GAP_MS = 300


def check_call_continues(lab, shares_tower):
    operator, _ = create_pool(lab)
    revoked_names = [f"old{index}" for index in range(REVOKED_COUNT)]
    idle_names = [f"idle{index}" for index in range(IDLE_PHONE_COUNT)]
    operator.check_command("fleet", "enroll", "alice", "bob", "lost", *revoked_names)
    operator.check_command("fleet", "revoke", *revoked_names[BATCH_COUNT:])
    operator.check_command("fleet", "enroll", "--replace", "alice", "bob")
    operator.check_command("fleet", "enroll", *idle_names)
    tower = lab.add_lte()
    idle_tower = tower if shares_tower else lab.add_lte()
    idle_phones = [operator.deploy_phone(name, lte=idle_tower) for name in idle_names]
    alice, bob = operator.deploy_phone("alice", lte=tower), operator.deploy_phone("bob")
    for phone in (*idle_phones, alice, bob):
        phone.start()
    tower.set_backhaul_profile(BACKHAUL)
    call = alice.start_call(bob)
    call.wait_for_audio()
    time.sleep(3)
    start_time = time.monotonic()
    time.sleep(5)
    if call.backward.get_report(start_time).gap_ms > MAX_GAP_MS:
        raise RuntimeError("the call had a gap before the revocation")

    start_time = time.monotonic()
    operator.check_command("fleet", "revoke", "lost", *revoked_names[:BATCH_COUNT])
    time.sleep(10)

    gap_ms = call.backward.get_report(start_time).gap_ms
    paths = [phone.state_directory / "newest-pool-map" for phone in idle_phones]
    assert poll_until(lambda: all(path.exists() for path in paths), 120)
    print(f"gap: {gap_ms} ms")
    assert gap_ms <= MAX_GAP_MS


def test_revocation_does_not_interrupt_call_on_shared_link(lab):
    check_call_continues(lab, shares_tower=True)
