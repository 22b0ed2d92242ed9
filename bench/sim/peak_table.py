"""The metrics of the peak and their targets, as a Markdown table."""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

from bench.sim.simulator_runs import Summary


class Row(NamedTuple):
    metric: str
    statistic: str = ""
    """The key within `metric`, if that is a distribution or a map."""
    target: str = ""
    """Empty, or `<=` or `>=`, a space and a number."""
    is_lower_worse: bool = False
    """Used only if `target` is empty."""

    def get_name(self) -> str:
        return f"{self.metric} {self.statistic}".strip()

    def get_value(self, summary: Summary) -> float | None:
        value = summary.get(self.metric)
        result: float | None = value.get(self.statistic) if value and self.statistic else value
        return result

    def find_worst_value(self, summaries: Sequence[Summary]) -> float | None:
        """Returns None only if no summary has a value."""
        values = [value for value in map(self.get_value, summaries) if value is not None]
        is_lower_worse = self.target.startswith(">=") if self.target else self.is_lower_worse
        return (min if is_lower_worse else max)(values, default=None)

    def is_missed(self, value: float | None) -> bool:
        """A target without a measured value counts as missed."""
        if not self.target:
            return False
        relation, limit = self.target.split()
        return value is None or (value > float(limit) if relation == "<=" else value < float(limit))


def list_gap_rows(p99_ms: int, max_ms: int | None = None) -> tuple[Row, ...]:
    return tuple(
        Row(f"audio_gap_{stream_class}_ms", statistic, f"<= {limit}")
        for stream_class in ("talking", "starting")
        for statistic, limit in (("p99", p99_ms), ("max", max_ms))
        if limit is not None
    )


VIOLATION_ROWS = tuple(
    Row("violations", invariant, "<= 0") for invariant in ("P1", "P2", "P3", "P4", "P5", "liveness")
)
REATTACH_ROW = Row("reattach_talking_ms", "p99", "<= 200")
SETUP_ROW = Row("call_setup_ms", "p99", "<= 420")
CONTINUITY_ROWS = (
    *list_gap_rows(60, 300),
    Row("impaired_span_talking_ms", "p99", "<= 300"),
    Row("on_time_ratio", "", ">= 0.988"),
)
REFERENCE_ROWS = (
    *CONTINUITY_ROWS,
    REATTACH_ROW,
    SETUP_ROW,
    Row("air_byte_ratio", "", "<= 1.6"),
    Row("check_link_share", "p99", "<= 0.08"),
    Row("registration_new_address_ms", "p99", "<= 300"),
    Row("registration_removal_ms", "p99"),
    Row("lost_frame_count", "p99"),
    Row("move_bytes_six_silent_calls", "mean"),
    Row("redundancy_ms", "p99"),
)
ROWS = (
    Row("audio_gap_talking_ms", "count"),
    *REFERENCE_ROWS,
    Row("gap_recovery_ms", "max"),
    Row("check_bits_per_s"),
    Row("file_link_utilization"),
    *VIOLATION_ROWS,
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
