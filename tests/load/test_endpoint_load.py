"""roamlink-load with whole Endpoints. Time bounds need an idle machine, so these assert safety."""

import json
import subprocess
from pathlib import Path

import pytest

SCENARIO_PATH = Path(__file__).resolve().parents[2] / "scenarios" / "clean_wifi_failure.toml"
TIMING_CHECKS = {"slow_resume", "late_frame"}
RELAYED_SCENARIO = """
extends = "{base}"
duration_s = 12

[measurement]
steady_start_s = 4
fault_s = 6
window_s = 5

[links.wifi]
nat = {{ port_restricted = 0, symmetric = 1 }}

[links.lte]
nat = {{ port_restricted = 0, symmetric = 1 }}

[populations.phone]
count = 6

[calls.pair]
count = 3

[transfers.upload]
from = "phone"
size_mb = 0.2
start_s = 3

[faults.wifi]
start_s = 6

[faults.server]
type = "server_crash"
count = 1
start_s = 6.5
"""


@pytest.fixture
def run_load(build_directory, tmp_path):
    def run(*arguments):
        path = tmp_path / "relayed.toml"
        path.write_text(RELAYED_SCENARIO.format(base=SCENARIO_PATH))
        program = build_directory / "bin" / "roamlink-load"
        command = [program, "run", path, "--threads=2", "--json", *arguments]
        result = subprocess.run(command, capture_output=True, text=True, check=False)
        assert result.stdout, result.stderr
        summary = json.loads(result.stdout.splitlines()[-1])
        assert result.returncode == (1 if summary["violations_by_check"] else 0), result.stderr
        return summary

    return run


def test_calls_and_file_cross_real_relays_through_link_and_server_failure(run_load):
    summary = run_load()
    assert summary["violations_by_check"].keys() <= TIMING_CHECKS
    assert summary["relayed_media_share"] == 1
    assert summary["audio_gap_ms"]["count"] == 6
    assert summary["on_time_ratio"] > 0
    assert summary["counts"]["transfers_completed"] == 1
    assert summary["counts"]["sockets"] == 12
    assert summary["generator_lag_ms"]["count"] > 0


def test_media_without_lease_is_reported(run_load):
    summary = run_load("--set=tuning.skips_leases=true")
    assert summary["violations_by_check"]["media_without_lease"] > 0
