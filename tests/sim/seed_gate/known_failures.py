"""The rows and seeds of the gate that are expected to fail, each for an open bug of the README."""

import tomllib
from dataclasses import dataclass
from pathlib import Path

from .ranges import GateError
from .report import Comparison

KNOWN_FAILURES_NAME = "known_failures.toml"  # Beside the ranges file.
# Of the safety checks, only this one can be expected to fail, and only in listed seeds.
LATE_FRAME_CHECK = "late_frame"


@dataclass(frozen=True)
class KnownRow:
    """A row that exceeds its ceiling, and must not exceed `max_value`."""

    issue: str
    range_name: str
    set_name: str
    label: str
    max_value: float


@dataclass(frozen=True)
class KnownLateSeed:
    issue: str
    range_name: str
    seed: int


@dataclass(frozen=True)
class KnownFailures:
    rows: list[KnownRow]
    late_seeds: list[KnownLateSeed]

    def find_issues(self, range_name: str, set_name: str, comparison: Comparison) -> set[str]:
        """Return the issues that explain all of `comparison`, or an empty set."""
        if comparison.label == LATE_FRAME_CHECK:
            issues = {
                each.seed: each.issue for each in self.late_seeds if each.range_name == range_name
            }
            is_known = issues.keys() >= set(comparison.seeds)
            return {issues[seed] for seed in comparison.seeds} if is_known else set()
        return {
            row.issue
            for row in self.rows
            if (row.range_name, row.set_name, row.label) == (range_name, set_name, comparison.label)
            and comparison.value <= row.max_value
            and not comparison.is_safety_check
        }


def load_known_failures(ranges_path: Path) -> KnownFailures:
    path = ranges_path.with_name(KNOWN_FAILURES_NAME)
    tables = tomllib.loads(path.read_text()) if path.exists() else {}
    try:
        return KnownFailures(
            [KnownRow(**row) for row in tables.get("rows", [])],
            [KnownLateSeed(**seed) for seed in tables.get("late_seeds", [])],
        )
    except TypeError as error:
        raise GateError(f"{path}: {error}") from error
