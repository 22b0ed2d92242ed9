"""Tests `roamlink fleet` as an operator runs it."""

import json
import os
import resource
import shutil
import signal
import stat
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest


def read_tree(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def list_devices(fleet_directory):
    return sorted(path.name for path in fleet_directory.glob("devices/*"))


def test_secrets_are_private_under_any_umask(tmp_path, run_roamlink):
    options = ["--fleet-dir", tmp_path / "fleet"]
    run_roamlink("fleet", "init", *options, "--server", "a=localhost:7400", umask=0)
    run_roamlink("fleet", "enroll", "--no-publish", *options, "alice", umask=0)
    paths = list(tmp_path.rglob("*"))
    assert tmp_path / "fleet/devices/alice/identity" in paths
    for path in paths:
        expected_mode = 0o700 if path.is_dir() else 0o644 if path.name == "pool-map" else 0o600
        assert stat.S_IMODE(path.stat().st_mode) == expected_mode, path


@pytest.mark.parametrize(("server_count", "tolerates_crash"), [(2, False), (3, True)])
def test_init_reports_crash_tolerance(tmp_path, run_roamlink, server_count, tolerates_crash):
    servers = [f"--server=s{index}=[::1]:{7400 + 4 * index}" for index in range(server_count)]
    output = run_roamlink("fleet", "init", "--fleet-dir", tmp_path, "--json", *servers).stdout
    assert json.loads(output.splitlines()[-1])["tolerates_crash"] == tolerates_crash
    assert len(list(tmp_path.glob("servers/*/identity"))) == server_count


@pytest.mark.parametrize(
    ("arguments", "expected_status", "expected_message"),
    [
        (["init", "--server", "b=127.0.0.1:7500"], 1, "already holds a fleet"),
        (["init", "--server", "b=127.0.0.1"], 2, "NAME=HOST:PORT"),
        (["init", "--server", "b=127.0.0.1:7500,tls_port=7501"], 2, "127.0.0.1:7501"),
        (["enroll", "bob", "alice"], 1, "'alice' is already enrolled"),
        (["enroll", "bob", "bob"], 2, "given twice"),
        (["enroll", "bob", "../escape"], 2, "invalid device name"),
        (["enroll", "--replace", "alice", "bob"], 1, "'bob' is not enrolled"),
        (["enroll"], 2, "NAME"),
    ],
)
def test_refused_command_changes_nothing(
    fleet_directory, run_fleet, arguments, expected_status, expected_message
):
    run_fleet("enroll", "alice")
    files = read_tree(fleet_directory)
    assert expected_message in run_fleet(*arguments, expected_status=expected_status).stderr
    assert read_tree(fleet_directory) == files


def test_concurrent_enrollments_get_distinct_serials(fleet_directory, run_fleet):
    names = [f"phone{index}" for index in range(8)]
    with ThreadPoolExecutor(len(names)) as executor:
        list(executor.map(lambda name: run_fleet("enroll", name), names))
    identities = [path.read_bytes() for path in fleet_directory.glob("devices/*/identity")]
    assert len({identity.split(b"\n", 1)[1][2:6] for identity in identities}) == len(names)


def limit_file_size():
    signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
    resource.setrlimit(resource.RLIMIT_FSIZE, (1000, 1000))


def test_failed_init_can_be_repeated(tmp_path, run_roamlink):
    servers = [f"--server=s{index}=127.0.0.{index}:7400" for index in range(1, 21)]
    command = ("fleet", "init", f"--fleet-dir={tmp_path}", *servers)
    result = run_roamlink(*command, expected_status=1, preexec_fn=limit_file_size)
    assert "cannot write" in result.stderr
    run_roamlink(*command)
    assert len(list(tmp_path.glob("servers/*/identity"))) == len(servers)


def kill_at_large_write():
    signal.signal(signal.SIGXFSZ, signal.SIG_DFL)
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    resource.setrlimit(resource.RLIMIT_FSIZE, (1000, 1000))


def test_init_that_was_killed_before_its_commit_can_be_repeated(tmp_path, run_roamlink):
    servers = [f"--server=s{index}=127.0.0.{index}:7400" for index in range(1, 21)]
    command = ("fleet", "init", f"--fleet-dir={tmp_path}", *servers)
    run_roamlink(*command, expected_status=-signal.SIGXFSZ, preexec_fn=kill_at_large_write)
    assert (tmp_path / "authority").exists()
    run_roamlink(*command)
    assert len(list(tmp_path.glob("servers/*/identity"))) == len(servers)


@pytest.mark.parametrize(
    "names", [["authority"], ["certificates"], ["authority", "certificates"]], ids=" ".join
)
def test_init_keeps_files_that_were_restored_after_a_killed_init(
    tmp_path, fleet_directory, run_fleet, run_roamlink, names
):
    run_fleet("enroll", "--no-publish", "alice")
    directory = tmp_path / "restored"
    servers = [f"--server=s{index}=127.0.0.{index}:7400" for index in range(1, 21)]
    command = ("fleet", "init", f"--fleet-dir={directory}", *servers)
    run_roamlink(*command, expected_status=-signal.SIGXFSZ, preexec_fn=kill_at_large_write)
    for name in names:
        shutil.copy(fleet_directory / name, directory)
    files = read_tree(directory)
    assert "already holds a fleet" in run_roamlink(*command, expected_status=1).stderr
    assert read_tree(directory) == files


def test_init_that_was_killed_after_its_commit_is_completed(tmp_path, run_roamlink):
    command = ("fleet", "init", f"--fleet-dir={tmp_path}")
    run_roamlink(*command, "--server=a=127.0.0.1:7400")
    files = read_tree(tmp_path)
    (tmp_path / "servers").rename(tmp_path / "staging")
    (tmp_path / "staging/.init").mkdir()
    result = run_roamlink(*command, "--server=a=127.0.0.1:7500", expected_status=1)
    assert "already holds a fleet" in result.stderr
    run_roamlink(*command, "--server=a=127.0.0.1:7400")
    assert read_tree(tmp_path) == files


@pytest.mark.parametrize("name", ["authority", "staging/notes.txt", "staging"])
def test_init_keeps_files_that_it_did_not_create(tmp_path, run_roamlink, name):
    path = tmp_path / name
    path.parent.mkdir(exist_ok=True)
    path.write_text("contents")
    options = (f"--fleet-dir={tmp_path}", "--server=a=127.0.0.1:7400")
    assert "not changed" in run_roamlink("fleet", "init", *options, expected_status=1).stderr
    assert path.read_text() == "contents"


@pytest.mark.parametrize(
    "arguments",
    [
        ["fleet", "revoke", "--no-publish", "alice"],
        ["fleet", "enroll", "--no-publish", "--replace", "alice"],
        ["pool", "remove", "--no-wait", "server0"],
    ],
    ids=" ".join,
)
def test_error_after_the_commit_reports_the_commit(loopback_pool, alice, run_roamlink, arguments):
    directory = loopback_pool.fleet_directory
    pool_map = (directory / "pool-map").read_bytes()
    (directory / "servers/server1/pool-map").unlink()
    (directory / "servers/server1/pool-map").mkdir()
    result = run_roamlink(*arguments, f"--fleet-dir={directory}", expected_status=1)
    assert (directory / "pool-map").read_bytes() != pool_map
    assert result.stderr.count("is committed") == 1


def test_output_error_reports_that_the_command_succeeded(fleet_directory, run_fleet):
    with Path("/dev/full").open("wb") as output:
        result = run_fleet(
            "enroll", "alice", expected_status=1, preexec_fn=lambda: os.dup2(output.fileno(), 1)
        )
    assert list_devices(fleet_directory) == ["alice"]
    assert "otherwise succeeded" in result.stderr


def test_failed_write_enrolls_nothing(fleet_directory, run_fleet):
    names = [f"phone{index}" for index in range(20)]
    result = run_fleet("enroll", *names, expected_status=1, preexec_fn=limit_file_size)
    assert "cannot write" in result.stderr
    assert "is committed" not in result.stderr
    assert list_devices(fleet_directory) == []
    run_fleet("enroll", *names)
    assert list_devices(fleet_directory) == sorted(names)


@pytest.mark.parametrize("trigger", ["staging/phone0", "devices"])
def test_killed_enrollment_is_atomic(build_directory, fleet_directory, run_fleet, trigger):
    names = [f"phone{index}" for index in range(1000)]
    command = [build_directory / "bin/roamlink", "fleet", "enroll", "--fleet-dir", fleet_directory]
    with subprocess.Popen([*command, *names], stdout=subprocess.DEVNULL) as process:
        while not (fleet_directory / trigger).exists() and process.poll() is None:
            time.sleep(0.001)
        process.kill()

    run_fleet("enroll", "alice")
    assert list_devices(fleet_directory) in (["alice"], sorted(["alice", *names]))
    run_fleet("enroll", "--skip-enrolled", *names)
    assert all((fleet_directory / "devices" / name / "identity").stat().st_size for name in names)


def list_certificates(run_fleet):
    records = map(json.loads, run_fleet("list", "--json").stdout.splitlines())
    return {record["name"]: record for record in records}


def test_roster_with_duplicates_enrolls_nothing(tmp_path, run_fleet):
    roster = tmp_path / "roster.csv"
    roster.write_text("Name;Crew\nalice;1\nbob;1\nalice;2\nbob;2\n", "utf-8-sig", newline="\r\n")
    errors = run_fleet("enroll", "--roster", roster, expected_status=1).stderr
    assert "row 4: name 'alice' duplicates row 2" in errors
    assert "row 5: name 'bob' duplicates row 3" in errors
    assert list_certificates(run_fleet) == {}

    roster.write_text("Name;Crew\nalice;1\nbob;1\n")
    run_fleet("enroll", "--roster", roster)
    assert list(list_certificates(run_fleet)) == ["alice", "bob"]


def test_phone_key_stays_on_phone(tmp_path, fleet_directory, run_fleet, run_roamlink):
    keygen = ["fleet", "keygen", "--state-dir", tmp_path / "phone"]
    public_key = run_roamlink(*keygen).stdout.strip()
    assert run_roamlink(*keygen).stdout.strip() == public_key
    run_fleet("enroll", "alice", "--public-key", public_key)
    assert list_certificates(run_fleet)["alice"]["public_key"] == public_key
    private_key = (tmp_path / "phone/private-key").read_bytes().split(b"\n", 1)[1][:32]
    assert not any(private_key in contents for contents in read_tree(fleet_directory).values())


def test_revoked_name_returns_only_by_replacement(run_fleet):
    run_fleet("enroll", "alice", "bob")
    old_certificates = list_certificates(run_fleet)
    run_fleet("revoke", "bob", "carol", expected_status=1)
    # A repeated revocation also covers a replacement that another copy has issued meanwhile.
    for epoch in (2, 3):
        result = run_fleet("revoke", "alice", "--no-publish", "--json")
        assert json.loads(result.stdout)["epoch"] == epoch
    run_fleet("enroll", "--skip-enrolled", "alice")
    assert list_certificates(run_fleet)["alice"]["revoked"]

    run_fleet("enroll", "--replace", "--no-publish", "alice")
    certificates = list_certificates(run_fleet)
    assert not certificates["alice"]["revoked"]
    assert certificates["alice"]["public_key"] != old_certificates["alice"]["public_key"]
    assert certificates["bob"] == old_certificates["bob"]


def test_only_selected_devices_get_emergency_priority(tmp_path, run_fleet):
    roster = tmp_path / "roster.csv"
    roster.write_text("name,emergency priority\ncarol,yes\ndave,\n")
    run_fleet("enroll", "alice")
    run_fleet("enroll", "--emergency", "bob")
    run_fleet("enroll", "--roster", roster)
    records = list_certificates(run_fleet)
    assert [name for name, record in records.items() if record.get("emergency")] == ["bob", "carol"]


def test_revocation_covers_replaced_device_after_restore_in_place(
    fleet_directory, run_fleet, tmp_path
):
    backup = shutil.copytree(fleet_directory, tmp_path / "backup")
    run_fleet("enroll", "--no-publish", "carol")
    serial = json.loads(run_fleet("list", "--json").stdout)["serial"]
    run_fleet("enroll", "--no-publish", "--replace", "carol")
    shutil.copytree(backup, fleet_directory, dirs_exist_ok=True)
    run_fleet("revoke", "--no-publish", "carol")
    assert serial.to_bytes(4, "big") in (fleet_directory / "pool-map").read_bytes()


def test_addition_refuses_unpublished_server_after_restore_in_place(
    fleet_directory, run_roamlink, tmp_path
):
    backup = shutil.copytree(fleet_directory, tmp_path / "backup")
    command = ("pool", "add", "--no-wait", f"--fleet-dir={fleet_directory}")
    run_roamlink(*command, "b=127.0.0.2:7400")
    shutil.copytree(backup, fleet_directory, dirs_exist_ok=True)
    assert "earlier server" in run_roamlink(*command, "b=127.0.0.3:7400", expected_status=1).stderr


@pytest.mark.parametrize("options", [[], ["--unknown"]])
def test_revocation_refuses_an_enrolled_name_in_another_letter_case(run_fleet, options):
    run_fleet("enroll", "alice")
    result = run_fleet("revoke", "--no-publish", *options, "Alice", expected_status=1)
    assert "but 'alice' is" in result.stderr
    assert "--unknown" not in result.stderr
