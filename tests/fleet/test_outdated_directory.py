"""Uses a backup of the fleet directory while the pool runs."""

import json
import shutil

import pytest


@pytest.fixture
def run_operator(run_roamlink):
    def run(directory, *arguments, **options):
        return run_roamlink(*arguments, f"--fleet-dir={directory}", **options)

    return run


@pytest.fixture
def backup(loopback_pool, alice, bob, tmp_path):
    for name in ("spare1", "spare2"):
        loopback_pool.add_device(name)
    ignored = shutil.ignore_patterns("data")
    return shutil.copytree(loopback_pool.fleet_directory, tmp_path / "backup", ignore=ignored)


def expect_revoked(device):
    errors = device.run_command("lookup", "spare1", expected_status=1).read_stderr()
    assert "certificate was revoked" in errors


@pytest.mark.parametrize(
    "arguments",
    [
        ["fleet", "revoke", "alice"],
        ["fleet", "enroll", "--replace", "alice"],
        ["pool", "remove", "server0"],
        ["pool", "publish"],
        ["pool", "status"],
    ],
    ids=" ".join,
)
def test_outdated_directory_is_refused(loopback_pool, backup, run_operator, arguments):
    run_operator(loopback_pool.fleet_directory, "fleet", "revoke", "bob")
    pool_map = (backup / "pool-map").read_bytes()
    assert "outdated" in run_operator(backup, *arguments, expected_status=1).stderr
    assert (backup / "pool-map").read_bytes() == pool_map


def test_maps_signed_offline_readmit_nobody_and_sync_keeps_every_revocation(
    loopback_pool, alice, bob, backup, run_operator
):
    run_operator(loopback_pool.fleet_directory, "fleet", "revoke", "bob")
    for name in ("alice", "spare2"):  # The same epoch as the pool's, and then a higher one.
        run_operator(backup, "fleet", "revoke", "--no-publish", name)
        assert "outdated" in run_operator(backup, "pool", "publish", expected_status=1).stderr
    expect_revoked(bob)

    run_operator(backup, "pool", "sync")
    records = map(json.loads, run_operator(backup, "fleet", "list", "--json").stdout.splitlines())
    assert [each["name"] for each in records if each["revoked"]] == ["alice", "bob", "spare2"]
    expect_revoked(alice)


def test_devices_enrolled_after_the_backup_keep_working_and_can_be_revoked(
    loopback_pool, backup, run_operator
):
    carol = loopback_pool.add_device("carol")
    carol.start_up().terminate()
    run_operator(backup, "fleet", "enroll", "dave")
    run_operator(backup, "fleet", "revoke", "dave")
    carol.run_command("lookup", "carol")

    run_operator(backup, "fleet", "revoke", "carol")
    expect_revoked(carol)
