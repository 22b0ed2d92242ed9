"""What remains of the pool's fixed bugs. Each test fails."""

import shutil
import time

import pytest
from operator_support import (
    can_call,
    create_pool,
    poll_until,
    run_phone_command,
    wait_for_result,
)
from registry_support import Pool, drop_replication_input, run_lookup

from lab import wait_until
from lab.link_profile import LinkProfile

pytestmark = pytest.mark.xfail(reason="registry-1, ops-1, ops-4, ops-14")


def test_phone_with_map_of_one_server_ignores_server_with_old_state_directory(lab):
    """R2: the phone was off while the pool grew, and the first server is restored and cut off."""
    pool = Pool(lab, 1)
    first = pool.servers[0]
    backup = shutil.copytree(first.state_directory, lab.output_directory / "backup")
    shutil.rmtree(backup / "data", ignore_errors=True)
    old_phone = pool.fleet.add_phone("old", wired=lab.internet, start=False)
    others = pool.add_pending_servers("server2", "server3")
    pool.run_command("finish")
    pool.fleet.add_phone("bob", wired=lab.internet)
    first.process.kill()
    first.state_directory = backup
    drop_replication_input(first, others)
    first.start()
    assert "never registered" not in run_lookup(old_phone, "bob").get("error", "")


def test_revocation_survives_damage_of_both_files(lab):
    """O13."""
    operator, _ = create_pool(lab)
    operator.check_command("fleet", "enroll", "alice", "bob")
    wifi = lab.add_wifi()
    alice, bob = (operator.deploy_phone(name, wifi=wifi) for name in ("alice", "bob"))
    alice.start()
    operator.check_command("fleet", "revoke", "bob")
    paths = [alice.state_directory / name for name in ("newest-pool-map", "revocations")]
    wait_until(lambda: all(path.exists() for path in paths), "alice to store the map", 30)
    alice.process.terminate()
    wifi.fail_backhaul()
    for path in paths:
        path.write_bytes(b"damaged")
    process = alice.start_command("up")
    poll_until(lambda: process.get_events("ready") or not process.is_running, 10)
    assert not can_call(bob, "alice")


def test_replaced_phone_that_registers_later_does_not_hide_its_replacement(lab):
    """R2: the old phone's first start is between the replacement and `pool publish`."""
    operator, _ = create_pool(lab)
    operator.check_command("fleet", "enroll", "alice", "bob")
    alice, old_phone = operator.deploy_phone("alice"), operator.deploy_phone("bob")
    operator.check_command("fleet", "enroll", "--replace", "--no-publish", "bob")
    operator.deploy_phone("bob", "bob2").start()
    time.sleep(5)
    old_phone.start(wait_for="ready")
    time.sleep(2)
    operator.run_command("pool", "publish")
    time.sleep(2)
    lookup = run_phone_command(alice, "lookup", "bob")
    assert lookup.exit_status == 0, lookup.stderr


def test_lookups_are_current_during_revocation_of_thousands_of_phones(lab):
    """R3: one server is down, and one is 100 ms away."""
    operator, servers = create_pool(lab)
    names = [f"p{index}" for index in range(8000)]
    operator.check_command("fleet", "enroll", "alice", "bob", *names)
    alice, bob = operator.deploy_phone("alice"), operator.deploy_phone("bob")
    alice.start()
    bob.start()
    servers[1].wired.set_profile(LinkProfile(delay_ms=50))
    servers[2].process.kill()
    revocation = operator.start_command("fleet", "revoke", *names)
    revocation.wait_for_event("devices_revoked", timeout_s=120)
    time.sleep(0.2)
    lookup = run_phone_command(alice, "lookup", "bob")
    wait_for_result(revocation)
    assert [event["stale"] for event in lookup.events] == [False], lookup.stderr
