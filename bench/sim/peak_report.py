"""Formats the results of the peak suite: each case's targets, an overview, and JSON records."""

from collections.abc import Iterator, Mapping, Sequence
from typing import NamedTuple

from bench.sim.peak_suite import CASES
from bench.sim.peak_table import Row, format_value
from bench.sim.simulator_runs import Summary

# The figures of the overview, by heading.
COLUMNS = {
    "talking": Row("audio_gap_talking_ms", "count", is_lower_worse=True),
    "gap p99": Row("audio_gap_talking_ms", "p99"),
    "gap max": Row("audio_gap_talking_ms", "max"),
    "span p99": Row("impaired_span_talking_ms", "p99"),
    "on time": Row("on_time_ratio", is_lower_worse=True),
    "frame": Row("mean_frame_size", is_lower_worse=True),
    "reattach": Row("reattach_talking_ms", "p99"),
    "setup": Row("call_setup_ms", "p99"),
    "air": Row("air_byte_ratio"),
    "relayed": Row("relayed_frame_share"),
    "refused": Row("counts", "refused_talkspurts"),
    "safety": Row("violation_groups", "safety"),
    "300 ms": Row("violation_groups", "continuity"),
}
NAME_WIDTH = 28
METRIC_WIDTH = 40
COLUMN_WIDTH = 9


class CaseResult(NamedTuple):
    case: str
    scale: float
    load: float | None
    """Set for a run of the sweep, which has no targets."""
    summaries: Mapping[str, Sequence[Summary]]
    """One for each seed, by the name of the variant."""

    def get_rows(self) -> tuple[Row, ...]:
        return CASES[self.case].get_rows() if self.load is None else ()

    def list_verdicts(self, variant: str) -> list[bool]:
        """Returns whether each target is met."""
        return [
            not row.is_missed(row.find_worst_value(self.summaries[variant]))
            for row in self.get_rows()
            if row.target
        ]


def format_verdict(row: Row, summaries: Sequence[Summary]) -> str:
    value = row.find_worst_value(summaries)
    verdict = "NO SAMPLE" if value is None else "MISSED" if row.is_missed(value) else "met"
    return f"{format_value(value):>10} {verdict if row.target else '':<9}"


def format_targets(result: CaseResult) -> Iterator[str]:
    if not result.get_rows():
        return
    title = f"{result.case}, scale {result.scale:g}".ljust(METRIC_WIDTH + 2)
    yield (
        f"\n{title}{'target':<9}"
        + "".join(f"{name:>10}{'':10}" for name in result.summaries).rstrip()
    )
    for row in result.get_rows():
        cells = "".join(format_verdict(row, summaries) for summaries in result.summaries.values())
        yield f"  {row.get_name():<{METRIC_WIDTH}}{row.target:<9}{cells}".rstrip()
    for variant, summaries in result.summaries.items():
        for summary in summaries:
            counts = ", ".join(
                f"{name} {count}" for name, count in summary["violations_by_check"].items()
            )
            if counts:
                yield f"  {variant}, seed {summary['seed']}: {counts}"


def format_line(name: str, cells: Sequence[str]) -> str:
    return name.ljust(NAME_WIDTH) + "".join(cell.rjust(COLUMN_WIDTH) for cell in cells)


def format_cell(row: Row, summaries: Sequence[Summary]) -> str:
    value = row.find_worst_value(summaries)
    return format_value(value) + ("!" if row.is_missed(value) else " ")


def format_overview(results: Sequence[CaseResult]) -> Iterator[str]:
    yield "\nOverview. Times are in ms, and ! marks a missed target."
    yield format_line("case", [f"{heading} " for heading in COLUMNS] + ["met"])
    for result in results:
        rows = {row.get_name(): row for row in result.get_rows()}
        name = result.case if result.load is None else f"{result.case} {result.load}"
        for variant, summaries in result.summaries.items():
            cells = [
                format_cell(rows.get(row.get_name(), row), summaries) for row in COLUMNS.values()
            ]
            verdicts = result.list_verdicts(variant)
            yield format_line(f"{variant} {name}", [*cells, f"{sum(verdicts)}/{len(verdicts)}"])
    for variant in results[0].summaries:
        verdicts = [verdict for result in results for verdict in result.list_verdicts(variant)]
        yield f"{variant} meets {sum(verdicts)} of {len(verdicts)} targets."


def list_json_records(result: CaseResult) -> Iterator[Summary]:
    for variant, summaries in result.summaries.items():
        for summary in summaries:
            targets = {
                row.get_name(): {
                    "target": row.target,
                    "value": value,
                    "is_missed": row.is_missed(value),
                }
                for row in result.get_rows()
                for value in [row.get_value(summary)]
                if row.target
            }
            yield summary | {"variant": variant, "load": result.load, "targets": targets}
