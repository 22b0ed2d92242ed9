"""A silent call paces its first direct checks, and a failure can precede them."""

import pytest

pytestmark = pytest.mark.xfail(reason="explore-2")

SCENARIO = """
duration_s = 45
measurement = { steady_start_s = 5, fault_s = 30 }
voice.talk_share = 0.25
pool.core_delay_ms = 40
links.wifi = { kind = "wifi", delay_ms = 5, rate_mbit_s = 20, nat.port_restricted = 1 }
links.lte = { kind = "cellular", delay_ms = 25, rate_mbit_s = 10, nat.port_restricted = 1 }
populations.phone = { count = 2, crew_size = 3, links = ["wifi", "lte"] }
calls.pair = { from = "phone", pairing = "in_order", start_s = 1 }
faults.a = { type = "link_failure", population = "phone", links = ["wifi"], start_s = 30 }

[faults.late]
type = "link_failure"
population = "phone"
links = ["lte"]
start_s = 0
signal_delay_s = 0
duration_s = 29
"""


def test_audio_resumes_within_300_ms(run_program, tmp_path):
    scenario_path = tmp_path / "scenario.toml"
    scenario_path.write_text(SCENARIO)
    assert (
        "slow_resume" not in run_program("roamlink-sim", "run", scenario_path, "--seed=238").stdout
    )
