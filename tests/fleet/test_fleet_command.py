"""Tests `roamlink fleet` as an operator runs it."""

import json
import resource
import signal
import stat
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest


def read_tree(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def list_devices(fleet_directory):
    return sorted(path.name for path in fleet_directory.glob("devices/*"))


def test_secrets_are_private_under_any_umask(tmp_path, run_roamlink):
    options = ["--fleet-dir", tmp_path / "fleet"]
    run_roamlink("fleet", "init", *options, "--server", "a=localhost:7400", umask=0)
    run_roamlink("fleet", "enroll", *options, "alice", umask=0)
    paths = list(tmp_path.rglob("*"))
    assert tmp_path / "fleet/devices/alice/private-key" in paths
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


def test_failed_write_enrolls_nothing(fleet_directory, run_fleet):
    def limit_file_size():
        signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
        resource.setrlimit(resource.RLIMIT_FSIZE, (1000, 1000))

    names = [f"phone{index}" for index in range(20)]
    result = run_fleet("enroll", *names, expected_status=1, preexec_fn=limit_file_size)
    assert "cannot write" in result.stderr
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
    for name in names:
        files = sorted(path.name for path in (fleet_directory / "devices" / name).iterdir())
        assert files == ["identity", "pool-map", "private-key"]
