"""Audio gap of talking streams against bytes for each redundancy mode, at the simulated peak."""

import argparse
from dataclasses import dataclass
from pathlib import Path

from matplotlib.figure import Figure
from matplotlib.ticker import ScalarFormatter

from bench.sim.simulator_runs import run_simulator

# A label, and the key of `[tuning]` that selects it.
MODES = {
    "single path with rescue": "redundancy_mode=single_path",
    "adaptive (default)": "redundancy_mode=adaptive",
    "full copies": "redundancy_mode=full_copies",
    "repeat previous": "redundancy_mode=repeat_previous",
    "always duplicate": "redundancy_mode=always_duplicate",
}
# Its frames have fallback payloads, without which `adaptive` equals `full_copies`.
SCENARIO = "peak_elastic"
GAP_TARGET_MS = 60
BYTE_TARGET = 1.6


@dataclass(frozen=True)
class Outcome:
    gap_p99_ms: float
    gap_max_ms: float
    on_time_ratio: float
    byte_ratio: float


def measure_mode(setting: str, scale: str, run_count: str) -> Outcome:
    summary = run_simulator(
        SCENARIO, "--scale", scale, "--runs", run_count, "--set", f"tuning.{setting}"
    )
    gaps = summary["audio_gap_talking_ms"]
    return Outcome(gaps["p99"], gaps["max"], summary["on_time_ratio"], summary["air_byte_ratio"])


def write_plot(outcomes: dict[str, Outcome], title: str, path: Path) -> None:
    figure = Figure(figsize=(8, 4.5), layout="constrained")
    axes = figure.subplots()
    for (label, outcome), marker in zip(outcomes.items(), "so^vDP", strict=True):
        axes.scatter(outcome.byte_ratio, outcome.gap_p99_ms, label=label, marker=marker, s=60)
    axes.axhline(GAP_TARGET_MS, color="gray", linestyle="--", linewidth=1, label="targets")
    axes.axvline(BYTE_TARGET, color="gray", linestyle="--", linewidth=1)
    axes.set(title=title, xlabel="Bytes over one SRTP stream", yscale="log")
    axes.set_ylabel("Audio gap of talking streams, p99 (ms)")
    axes.yaxis.set_major_formatter(ScalarFormatter())
    axes.legend(loc="upper left")
    figure.savefig(path)


def main() -> None:
    parser = argparse.ArgumentParser(
        prog="/usr/bin/python3 -m bench.sim.redundancy_bench", description=__doc__
    )
    parser.add_argument("--scale", default="0.0125", help="default: one region of 500 phones")
    parser.add_argument("--runs", default="3", help="seeds whose samples are pooled")
    parser.add_argument("--plot", type=Path, metavar="FILE", help="also write a PNG or SVG plot")
    arguments = parser.parse_args()

    title = f"Simulated, {SCENARIO} --scale {arguments.scale} --runs {arguments.runs}"
    print(f"{title}\n\n| Mode | Talking gap p99 / max (ms) | On time | Bytes |\n|---|---|---|---|")
    outcomes = {}
    for label, setting in MODES.items():
        outcome = outcomes[label] = measure_mode(setting, arguments.scale, arguments.runs)
        print(
            f"| {label} | {outcome.gap_p99_ms:,.0f} / {outcome.gap_max_ms:,.0f} "
            f"| {outcome.on_time_ratio:.3f} | {outcome.byte_ratio:.2f} |"
        )
    if arguments.plot:
        write_plot(outcomes, title, arguments.plot)


if __name__ == "__main__":
    main()
