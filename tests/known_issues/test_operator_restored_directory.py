"""Revocations that a restored fleet directory omits."""

import shutil

import pytest
from operator_support import can_call, create_pool, revoke_phone_on_one_server, run_phone_command

from lab import wait_until


def parametrize_trigger(name, issue):
    return pytest.mark.parametrize(
        name, [pytest.param(True, marks=pytest.mark.xfail(reason=issue)), False]
    )


def is_revoked(phone):
    return "certificate was revoked" in run_phone_command(phone, "lookup", "lost").stderr


@parametrize_trigger("has_registered", "fix15-3")
def test_revocation_covers_replaced_phone(lab, tmp_path, has_registered):
    operator, _ = create_pool(lab)
    operator.check_command("fleet", "enroll", "bob")
    operator.deploy_phone("bob").start()
    backup = shutil.copytree(operator.fleet_directory, tmp_path / "backup")
    operator.check_command("fleet", "enroll", "lost")
    lost = operator.deploy_phone("lost")
    operator.check_command("fleet", "enroll", "--replace", "--no-publish", "lost")
    if has_registered:
        operator.deploy_phone("lost", "replacement").start()
    shutil.copytree(backup, operator.fleet_directory, dirs_exist_ok=True)
    operator.check_command("pool", "sync")
    operator.check_command("fleet", "revoke", "lost")
    assert not can_call(lost, "bob")


@parametrize_trigger("has_second_conflict", "fix15-4")
def test_sync_takes_all_revocations_that_servers_honor(lab, has_second_conflict):
    operator, (first, second, third), lost = revoke_phone_on_one_server(lab)
    first.process.terminate()
    second.process.terminate()
    if has_second_conflict:
        operator.restore_backup()
        operator.check_command("fleet", "enroll", "--no-publish", "other")
        operator.check_command("fleet", "revoke", "--no-publish", "other")
        shutil.rmtree(second.state_directory)
        shutil.copy(operator.fleet_directory / "pool-map", operator.fleet_directory / "servers/s2")
        operator.deploy_server(second)
        wait_until(
            lambda: third.process.stderr_path.read_text().count("pool_map_refused") > 1,
            "the second map",
        )
        second.process.terminate()
    wait_until(lambda: is_revoked(lost), "the refusal of the lost phone")
    operator.restore_backup()
    operator.run_command("pool", "sync")
    devices = operator.check_command("fleet", "list").events
    assert "lost" in {each["name"] for each in devices if each["revoked"]}
