"""The peak scenario and its variants in the simulator, as a table beside the targets."""

import argparse

from bench.sim.peak_table import list_values, print_table
from bench.sim.simulator_runs import run_simulator

SCENARIOS = (
    "peak_tower_failure",
    "peak_wifi_failure",
    "peak_all_talking",
    "peak_36_pairs",
    "peak_nat_rebind",
    "peak_asymmetric",
)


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
    print(f"Simulated, {' '.join(options)}\n")
    print_table({name: list_values(run_simulator(name, *options)) for name in arguments.scenarios})


if __name__ == "__main__":
    main()
