"""The order of revocations and replacements, with wrong clocks and copies of the directory."""

import json
import shutil

import pytest

from lab.loopback import Device

YEAR_S = 365 * 24 * 3600


@pytest.fixture
def run_operator(run_roamlink, monkeypatch, build_directory):
    library = build_directory / "tests" / "libshifted_clock.so"

    def run_command(directory, *arguments, clock_shift_s=0, **options):
        with monkeypatch.context() as patch:
            patch.setenv("LD_PRELOAD", str(library))
            patch.setenv("CLOCK_SHIFT_S", str(clock_shift_s))
            return run_roamlink(*arguments, f"--fleet-dir={directory}", **options)

    return run_command


@pytest.fixture
def backup(loopback_pool, bob, tmp_path):
    ignored = shutil.ignore_patterns("data")
    return shutil.copytree(loopback_pool.fleet_directory, tmp_path / "backup", ignore=ignored)


def register_phone(pool, directory, label):
    """Return a registered phone with the newest identity of bob in `directory`."""
    phone = Device(pool, "bob")
    phone.state_directory = shutil.copytree(directory / "devices/bob", pool.directory / label)
    phone.start_up().terminate()
    return phone


def is_revoked(phone):
    lookup = phone.start_command("lookup", "bob")
    if lookup.wait_for_exit() == 0:
        return False
    assert "certificate was revoked" in lookup.read_stderr()
    return True


def test_one_directory_orders_replacements_with_any_clock(loopback_pool, bob, run_operator):
    directory = loopback_pool.fleet_directory
    phone = register_phone(loopback_pool, directory, "first")
    for shift_s in (YEAR_S, 0, -100 * YEAR_S):
        run_operator(directory, "fleet", "enroll", "--replace", "bob", clock_shift_s=shift_s)
        assert is_revoked(phone)
        phone = register_phone(loopback_pool, directory, f"shift{shift_s}")
        assert not is_revoked(phone)
    run_operator(directory, "fleet", "revoke", "bob", clock_shift_s=-YEAR_S)
    assert is_revoked(phone)


def test_sync_reports_a_replacement_that_a_future_time_revokes(loopback_pool, backup, run_operator):
    directory = loopback_pool.fleet_directory
    run_operator(backup, "fleet", "revoke", "--no-publish", "bob", clock_shift_s=YEAR_S)
    run_operator(directory, "fleet", "enroll", "--replace", "bob")
    replacement = register_phone(loopback_pool, directory, "replacement")
    errors = run_operator(backup, "pool", "sync", expected_status=1).stderr
    assert "the revocation of bob has a time in the future" in errors
    assert is_revoked(replacement)

    run_operator(backup, "fleet", "enroll", "--replace", "bob")
    run_operator(backup, "pool", "sync")
    assert not is_revoked(register_phone(loopback_pool, backup, "second"))


@pytest.mark.parametrize("names_lost_serial", [True, False])
def test_sync_signs_the_unpublished_revocation_of_a_registered_replacement(
    loopback_pool, backup, run_operator, names_lost_serial
):
    directory = loopback_pool.fleet_directory
    lost = register_phone(loopback_pool, backup, "lost")
    if not names_lost_serial:
        # A certificate names the serials of only 4 predecessors.
        for _ in range(4):
            run_operator(directory, "fleet", "enroll", "--replace", "--no-publish", "bob")
    run_operator(directory, "fleet", "enroll", "--replace", "--no-publish", "bob")
    replacement = register_phone(loopback_pool, directory, "replacement")
    run_operator(backup, "pool", "sync")
    assert is_revoked(lost)
    assert not is_revoked(replacement)
    assert not json.loads(run_operator(backup, "fleet", "list", "--json").stdout)["revoked"]

    pool_map = (backup / "pool-map").read_bytes()
    run_operator(backup, "pool", "sync")
    assert (backup / "pool-map").read_bytes() == pool_map
