"""The metrics of the peak and their targets, as a Markdown table."""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

from bench.sim.simulator_runs import Summary


class Row(NamedTuple):
    metric: str
    statistic: str = ""
    """The key within `metric`, if that is a distribution or a map."""
    target: str = ""

    def get_value(self, summary: Summary) -> float | None:
        value = summary.get(self.metric)
        result: float | None = value[self.statistic] if value and self.statistic else value
        return result


ROWS = (
    Row("audio_gap_ms", "count"),
    Row("audio_gap_talking_ms", "p99", "<= 100"),
    Row("audio_gap_starting_ms", "p99", "<= 100"),
    Row("audio_gap_ms", "p99", "<= 100"),
    Row("audio_gap_ms", "max", "<= 300"),
    Row("resume_ms", "max", "<= 300"),
    Row("gap_recovery_ms", "max"),
    Row("on_time_ratio", "", ">= 0.98"),
    Row("air_byte_ratio", "", "<= 1.6"),
    Row("reattach_ms", "p99", "<= 450"),
    Row("check_bits_per_s", "", "<= 700"),
    Row("check_link_share", "p99", "<= 0.15"),
    Row("registration_ms", "p99", "<= 300"),
    Row("registration_ms", "max", "<= 1,000"),
    Row("redundancy_ms", "p99", "<= 2,000"),
    Row("call_setup_ms", "p99", "<= 600"),
    Row("file_link_utilization"),
    *(Row("violations", invariant, "0") for invariant in ("P1", "P2", "P3", "P4", "P5")),
)


def format_value(value: float | None) -> str:
    if value is None:
        return "-"
    return f"{value:,.0f}" if value >= 10 else f"{value:.3g}"


def list_values(summary: Summary, rows: Sequence[Row] = ROWS) -> list[float | None]:
    return [row.get_value(summary) for row in rows]


def print_table(columns: Mapping[str, Sequence[float | None]], rows: Sequence[Row] = ROWS) -> None:
    """`columns` has a value for each of `rows`, by its heading."""
    print(f"| Metric | Target | {' | '.join(columns)} |")
    print("|---" * (2 + len(columns)) + "|")
    for row, *values in zip(rows, *columns.values(), strict=True):
        cells = " | ".join(map(format_value, values))
        print(f"| `{row.metric}` {row.statistic} | {row.target} | {cells} |")
