"""The peak scenario and its variants in the simulator, as a table beside the targets."""

import argparse
from typing import Any

from bench.sim.simulator_runs import run_simulator

SCENARIOS = (
    "peak_tower_failure",
    "peak_wifi_failure",
    "peak_all_talking",
    "peak_36_pairs",
    "peak_nat_rebind",
    "peak_asymmetric",
)
# A metric, its statistic if it is a distribution, and its target.
ROWS = (
    ("audio_gap_ms", "count", ""),
    ("audio_gap_talking_ms", "p99", "<= 100"),
    ("audio_gap_starting_ms", "p99", "<= 100"),
    ("audio_gap_ms", "max", "<= 300"),
    ("resume_ms", "max", "<= 300"),
    ("gap_recovery_ms", "max", ""),
    ("on_time_ratio", "", ">= 0.98"),
    ("air_byte_ratio", "", "<= 1.6"),
    ("reattach_ms", "p99", "<= 450"),
    ("check_bits_per_s", "", "<= 700"),
    ("check_link_share", "p99", "<= 0.15"),
    ("registration_ms", "p99", "<= 300"),
    ("registration_ms", "max", "<= 1,000"),
    ("redundancy_ms", "p99", "<= 2,000"),
    ("call_setup_ms", "p99", "<= 600"),
    ("file_link_utilization", "", ""),
    *(("violations", invariant, "0") for invariant in ("P1", "P2", "P3", "P4", "P5")),
)


def format_value(summary: dict[str, Any], metric: str, statistic: str) -> str:
    value = summary[metric][statistic] if statistic else summary[metric]
    if value is None:
        return "-"
    return f"{value:,.0f}" if value >= 10 else f"{value:.3g}"


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m bench.sim.peak_bench", description=__doc__)
    parser.add_argument("scenarios", nargs="*", default=SCENARIOS, metavar="SCENARIO")
    parser.add_argument("--scale", default="0.0125", help="default: one region of 500 phones")
    parser.add_argument("--runs", default="3", help="seeds whose samples are pooled")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    arguments = parser.parse_args()

    options = ["--scale", arguments.scale, "--runs", arguments.runs]
    for override in arguments.set:
        options += ["--set", override]
    summaries = [run_simulator(scenario, *options) for scenario in arguments.scenarios]
    print(f"Simulated, {' '.join(options)}\n")
    print(f"| Metric | Target | {' | '.join(arguments.scenarios)} |")
    print("|---" * (2 + len(summaries)) + "|")
    for metric, statistic, target in ROWS:
        values = " | ".join(format_value(summary, metric, statistic) for summary in summaries)
        print(f"| `{metric}` {statistic} | {target} | {values} |")


if __name__ == "__main__":
    main()
