"""Plots the audio gap and the on-time ratio against the load of the shared links."""

from collections.abc import Mapping, Sequence
from pathlib import Path

from matplotlib.figure import Figure
from matplotlib.ticker import ScalarFormatter

from bench.sim.peak_table import Row
from bench.sim.simulator_runs import Summary

GAP_ROW = Row("audio_gap_talking_ms", "p99")
ON_TIME_ROW = Row("on_time_ratio", is_lower_worse=True)
FRAME_INTERVAL_MS = 20


def write_load_plot(
    sweeps: Mapping[str, Mapping[float, Sequence[Summary]]], title: str, path: Path
) -> None:
    """`sweeps` has the summaries of each case by load. The worst seed is plotted."""
    figure = Figure(figsize=(10, 4.2), layout="constrained")
    gap_axes, on_time_axes = figure.subplots(1, 2)
    for axes, row in ((gap_axes, GAP_ROW), (on_time_axes, ON_TIME_ROW)):
        for case, summaries in sweeps.items():
            values = [row.find_worst_value(seeds) for seeds in summaries.values()]
            axes.plot(list(summaries), values, marker="o", label=case)
        axes.set(xlabel="shared_voice_load", ylabel=row.get_name())
        axes.grid(alpha=0.3)
    gap_axes.set_yscale("symlog", linthresh=FRAME_INTERVAL_MS)
    gap_axes.yaxis.set_major_formatter(ScalarFormatter())
    on_time_axes.legend()
    figure.suptitle(title)
    figure.savefig(path)
