"""A simulated call and a file on a cellular link whose delivery pauses, as in LTE traces."""

import json
import subprocess

import pytest

SCENARIO = """
duration_s = 40
measurement = { steady_start_s = 5, fault_s = 5, window_s = 35 }
voice.talk_share = 1
populations = { alice.links = ["lte"], bob.links = ["wired"] }
links.wired = { kind = "wired", delay_ms = 5 }
links.lte = { kind = "cellular", delay_ms = 20, queue_ms = 1000, nat.port_restricted = 1 }
"""
CALL = "calls.pair={from='alice', to='bob', start_s=1}"
TRANSFER = "transfers.file={from='alice', to='bob', size_mb=30, start_s=5}"
OPPORTUNITY_INTERVAL_MS = 2


def create_trace(periods_ms):
    """Return the delivery times of a link with a (delivery, pause) duration for each period."""
    times_ms = []
    start_ms = 0
    for delivery_ms, pause_ms in periods_ms:
        times_ms += range(start_ms + 1, start_ms + delivery_ms, OPPORTUNITY_INTERVAL_MS)
        start_ms += delivery_ms + pause_ms
    return times_ms


@pytest.fixture
def run_scenario(build_directory, tmp_path):
    def run(*overrides):
        path = tmp_path / "scenario.toml"
        path.write_text(SCENARIO)
        command = [build_directory / "bin/roamlink-sim", "run", path, "--threads=1", "--json"]
        command += [f"--set={override}" for override in overrides]
        result = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=False)
        return json.loads(result.stdout.splitlines()[-1])

    return run


@pytest.mark.parametrize("pause_ms", [100, 1500])
def test_downlink_pause_does_not_interrupt_uplink_audio(run_scenario, pause_ms):
    trace = create_trace([(8000, pause_ms), (1000, 0)])
    summary = run_scenario(CALL, f"links.lte.downlink_trace={trace}")
    assert summary["violations_by_check"] == {}


@pytest.mark.parametrize("pauses_ms", [[0], [20, 60, 10, 120, 30, 40, 250]])
def test_file_uses_the_capacity_between_uplink_pauses(run_scenario, pauses_ms):
    trace = create_trace([(200, pause_ms) for pause_ms in [*pauses_ms, 0]])
    summary = run_scenario(TRANSFER, f"links.lte.uplink_trace={trace}")
    assert summary["file_link_utilization"] >= 0.85
