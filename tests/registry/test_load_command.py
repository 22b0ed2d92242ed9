import json
import subprocess
from pathlib import Path

import pytest

SCENARIO_PATH = Path(__file__).resolve().parents[2] / "scenarios" / "registry_storm.toml"


@pytest.fixture
def run_load(build_directory):
    def run(*arguments, expected_status=0):
        command = [build_directory / "bin" / "roamlink-load", "run", SCENARIO_PATH, *arguments]
        result = subprocess.run(command, capture_output=True, text=True, check=False)
        assert result.returncode == expected_status, result.stderr
        return result

    return run


def test_storm_registers_every_phone_despite_killed_server(run_load):
    result = run_load("--scale=0.02", "--threads=2", "--json")
    summary = json.loads(result.stdout.splitlines()[-1])
    assert summary["violations"] == {"P4": 0}
    assert summary["counts"]["devices"] == 600
    assert summary["counts"]["unacknowledged_changes"] == 0
    assert summary["counts"]["unaudited_devices"] == 0
    assert summary["registration_ms"]["p50"] >= 40


def test_loss_of_only_disk_is_reported_as_violation(run_load):
    overrides = ["pool.server_count=1", "faults.server.disk=empty", "faults.server.duration_s=0.2"]
    result = run_load(
        "--scale=0.02", "--json", *(f"--set={each}" for each in overrides), expected_status=1
    )
    assert json.loads(result.stdout.splitlines()[-1])["violations_by_check"]["p4_lost_update"] > 0
    assert "P4 was violated" in result.stderr


@pytest.mark.parametrize(
    ("argument", "message"),
    [
        ("--shard=2/2", "0 <= INDEX < COUNT"),
        ("--shard=0/2", "needs --fleet-dir"),
        ("--set=faults.server.type=partition", "no partitions"),
        ("--set=registry_load.record_size=641", "record_size"),
    ],
)
def test_bad_argument_is_usage_error(run_load, argument, message):
    assert message in run_load("--scale=0.01", argument, expected_status=2).stderr
