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

    def get_name(self) -> str:
        return f"{self.metric} {self.statistic}".strip()

    def get_value(self, summary: Summary) -> float | None:
        value = summary.get(self.metric)
        result: float | None = value.get(self.statistic) if value and self.statistic else value
        return result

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
RECOVERY_ROWS = (
    Row("reattach_talking_ms", "p99", "<= 280"),
    Row("call_setup_ms", "p99", "<= 420"),
    Row("move_bytes_six_silent_calls", "mean", "<= 1000"),
    Row("registration_ms", "p99", "<= 300"),
    Row("registration_ms", "max", "<= 1000"),
    Row("redundancy_ms", "p99", "<= 1000"),
)
REFERENCE_ROWS = (
    *list_gap_rows(100, 300),
    Row("impaired_span_talking_ms", "p99", "<= 300"),
    Row("lost_frame_count", "p99", "<= 15"),
    Row("on_time_ratio", "", ">= 0.985"),
    Row("air_byte_ratio", "", "<= 1.6"),
    Row("check_link_share", "p99", "<= 0.15"),
    *RECOVERY_ROWS,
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
