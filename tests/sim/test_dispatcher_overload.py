"""A dispatcher whose recovery from an outage needs more than its core must still recover.

2,200 calls at five times the default CPU costs behave like the scenario's 10,000, and run faster.
"""

from pathlib import Path

from tests.known_issues.simulator_support import run_scenario

SCENARIO_PATH = Path(__file__).parents[2] / "scenarios" / "dispatcher_outage.toml"
OVERRIDES = (
    "populations.phone.count=2200",
    "calls.dispatcher.count=2200",
    "phone_cpu.receive_cost_us=30",
    "phone_cpu.send_cost_us=50",
    "phone_cpu.connection_advance_cost_us=20",
)


def test_no_call_closes_after_an_outage_of_5_s():
    _, summary = run_scenario(
        SCENARIO_PATH, "--seed=7031", *(f"--set={each}" for each in OVERRIDES)
    )
    assert "early_close" not in summary["violations_by_check"]
