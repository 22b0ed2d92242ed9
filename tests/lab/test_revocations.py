"""Revocations and replacements that are late or damaged."""

import shutil
import time

import pytest

from lab import wait_until
from tests.known_issues.operator_support import (
    can_call,
    create_pool,
    poll_until,
    revoke_phone_on_one_server,
    run_phone_command,
)


def wait_for_stored_maps(phone, pool_maps):
    path = phone.state_directory / "newest-pool-map"
    wait_until(
        lambda: path.exists() and all(each in path.read_bytes() for each in pool_maps),
        f"{phone.name} to store the maps",
        100,
    )


def test_revocation_survives_damage_of_both_files(lab):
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
    """The old phone's first start is between the replacement and `pool publish`."""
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


@pytest.mark.parametrize("missing_revocation_count", [1, 2])
def test_map_of_an_outdated_backup_is_honored_and_spreads_without_servers(
    lab, missing_revocation_count
):
    """The copied map has the epoch of the phones' map, or a lower one."""
    operator, _ = create_pool(lab)
    operator.check_command("fleet", "enroll", "lost", "spare0", "spare1")
    operator.create_backup()
    for index in range(missing_revocation_count):
        operator.check_command("fleet", "revoke", f"spare{index}")
    operator.check_command("fleet", "enroll", "alice", "bob", "carol")
    mesh = lab.add_mesh()
    alice, bob, carol, lost = (
        operator.deploy_phone(name, mesh=mesh) for name in ("alice", "bob", "carol", "lost")
    )
    operator.restore_backup()
    operator.check_command("fleet", "revoke", "--no-publish", "lost")
    shutil.copy(operator.fleet_directory / "pool-map", alice.state_directory)
    pool_map = (operator.fleet_directory / "pool-map").read_bytes()
    for source, neighbor in ((alice, bob), (bob, carol)):
        neighbor.start(wait_for="ready")
        source.start(wait_for="ready")
        wait_for_stored_maps(neighbor, [pool_map])
        source.process.terminate()
        neighbor.process.terminate()
    carol.start(wait_for="ready")
    assert can_call(bob, "carol")
    assert not can_call(lost, "carol")


def test_phone_passes_on_every_conflicting_map(lab):
    operator, _ = create_pool(lab)
    lost_names = [f"lost{index}" for index in range(4)]
    operator.check_command("fleet", "enroll", "alice", "bob", *lost_names)
    mesh = lab.add_mesh()
    alice, bob, *lost_phones = (
        operator.deploy_phone(name, mesh=mesh) for name in ("alice", "bob", *lost_names)
    )
    operator.create_backup()
    pool_maps = []
    for name in lost_names:
        operator.restore_backup()
        operator.check_command("fleet", "revoke", "--no-publish", name)
        pool_maps.append((operator.fleet_directory / "pool-map").read_bytes())
        (alice.state_directory / "pool-map").write_bytes(pool_maps[-1])
        alice.start(wait_for="ready")
        alice.process.terminate()
    bob.start(wait_for="ready")
    alice.start(wait_for="ready")
    wait_for_stored_maps(bob, pool_maps)
    assert can_call(alice, "bob")
    assert not can_call(lost_phones[0], "bob")


def test_revocation_of_an_unknown_name_ends_its_call_without_servers(lab):
    operator, _ = create_pool(lab)
    operator.check_command("fleet", "enroll", "alice", "carol")
    operator.create_backup()
    operator.check_command("fleet", "enroll", "lost")
    mesh = lab.add_mesh()
    alice, carol, lost = (
        operator.deploy_phone(name, mesh=mesh) for name in ("alice", "carol", "lost")
    )
    lost.start(wait_for="ready")
    call = alice.start_command("call", "lost", "--silent")
    call.wait_for_event("call_connected")
    lost.process.pause()  # It would otherwise download the map and hang up.

    operator.restore_backup()
    operator.check_command("fleet", "revoke", "--unknown", "--no-publish", "lost")
    shutil.copy(operator.fleet_directory / "pool-map", carol.state_directory)
    carol.start(wait_for="ready")
    assert call.wait_for_event("call_closed", timeout_s=60)["reason"] == "revoked"


@pytest.mark.parametrize("is_in_place", [True, False])
def test_revocation_after_restore_covers_predecessor_of_registered_phone(
    lab, tmp_path, is_in_place
):
    operator, _ = create_pool(lab)
    backup = shutil.copytree(operator.fleet_directory, tmp_path / "backup")
    operator.check_command("fleet", "enroll", "lost")
    lost = operator.deploy_phone("lost")
    # A certificate names its last 4 predecessors. Only `replaced/` has the others.
    for _ in range(7 if is_in_place else 1):
        operator.check_command("fleet", "enroll", "--replace", "--no-publish", "lost")
    operator.deploy_phone("lost", "replacement").start()
    if not is_in_place:
        shutil.rmtree(operator.fleet_directory)
    shutil.copytree(backup, operator.fleet_directory, dirs_exist_ok=True)
    operator.check_command("pool", "sync")
    operator.check_command("fleet", "revoke", "lost")
    assert "certificate was revoked" in run_phone_command(lost, "lookup", "lost").stderr


def test_sync_takes_a_conflicting_revocation_whose_server_is_gone(lab):
    operator, servers, _ = revoke_phone_on_one_server(lab)
    servers[0].process.terminate()
    operator.restore_backup()
    operator.run_command("pool", "sync")
    devices = operator.check_command("fleet", "list").events
    assert {each["name"] for each in devices if each["revoked"]} == {"lost", "spare"}


def test_sync_takes_the_revocations_of_several_conflicting_maps(lab):
    operator, (first, second, third), lost = revoke_phone_on_one_server(lab)
    first.process.terminate()
    second.process.terminate()
    operator.restore_backup()
    operator.check_command("fleet", "enroll", "--no-publish", "other")
    operator.check_command("fleet", "revoke", "--no-publish", "other")
    serials = [each["serial"] for each in operator.check_command("fleet", "list").events]
    shutil.rmtree(second.state_directory)
    operator.deploy_server(second)
    wait_until(
        lambda: third.process.stderr_path.read_text().count("pool_map_refused") > 1,
        "the second map",
    )
    second.process.terminate()
    wait_until(
        lambda: "certificate was revoked" in run_phone_command(lost, "lookup", "lost").stderr,
        "the refusal of the lost phone",
    )
    operator.restore_backup()
    operator.run_command("pool", "sync")
    pool_map = (operator.fleet_directory / "pool-map").read_bytes()
    assert [serial.to_bytes(4, "big") in pool_map for serial in serials] == [True] * 3


def test_revocation_of_a_conflicting_map_survives_restarts_without_its_server(lab):
    operator, (source, *others), lost = revoke_phone_on_one_server(lab)
    signature = (operator.fleet_directory / "pool-map").read_bytes()[-64:]
    logs = [server.state_directory / "data/registry.db-wal" for server in others]
    wait_until(lambda: all(signature in log.read_bytes() for log in logs), "the map's commit")
    for server in (source, *others):
        server.process.terminate()
    for server in others:
        server.start()
    assert "certificate was revoked" in run_phone_command(lost, "lookup", "lost").stderr


def test_server_honors_conflicting_map_in_its_state_directory(lab):
    operator, (server,) = create_pool(lab, server_count=1)
    operator.check_command("fleet", "enroll", "lost", "spare")
    lost = operator.deploy_phone("lost")
    operator.create_backup()
    operator.check_command("fleet", "revoke", "spare")
    server.process.terminate()
    operator.restore_backup()
    operator.check_command("fleet", "revoke", "--no-publish", "lost")
    shutil.copy(operator.fleet_directory / "pool-map", server.state_directory)
    server.start()
    assert "certificate was revoked" in run_phone_command(lost, "lookup", "lost").stderr
