"""After a suspend, a call on a path of 75 ms is silent for about one round trip."""

from tests.known_issues.simulator_support import run_scenario

SCENARIO = """
duration_s = 20
measurement = { steady_start_s = 5, fault_s = 10 }
voice.talk_share = 1
populations.phone = { count = 2, links = ["lte"] }
calls.pair = { from = "phone", pairing = "in_order", start_s = 1 }

[links.lte]
kind = "cellular"
delay_ms = 36
jitter_ms = 4
rate_mbit_s = 10
nat.port_restricted = 1

[faults.suspend]
type = "suspend"
population = "phone"
indexes = [0]
start_s = 10
duration_s = 2
clock_loss_s = 0.05
"""


def test_audio_resumes_within_three_round_trips(tmp_path):
    path = tmp_path / "suspend.toml"
    path.write_text(SCENARIO)
    _, summary = run_scenario(path, "--runs=10")
    assert summary["reattach_ms"]["max"] <= 450
