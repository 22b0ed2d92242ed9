"""Writes a self-contained HTML timeline. The page's script in timeline.html draws it.

All times are in seconds, from any origin.
"""

import json
from dataclasses import asdict, dataclass, field
from pathlib import Path
from typing import Literal

TEMPLATE_PATH = Path(__file__).with_name("timeline.html")
DATA_PLACEHOLDER = "@TIMELINE_DATA@"


@dataclass(frozen=True)
class Span:
    """An interval in one state. Spans with equal labels have the same color."""

    start: float
    end: float
    label: str
    is_failure: bool = False


@dataclass(frozen=True)
class Marker:
    time: float
    label: str


@dataclass(frozen=True)
class Lane:
    """One row: spans, with a series of values above them if there are `points`."""

    label: str
    spans: list[Span] = field(default_factory=list)
    points: list[tuple[float, float]] = field(default_factory=list)
    unit: str = ""
    style: Literal["dots", "area"] = "dots"
    limit: float | None = None
    """A value drawn as a dashed line, such as a deadline."""


@dataclass(frozen=True)
class Section:
    title: str
    lanes: list[Lane]


@dataclass(frozen=True)
class Figure:
    """A row of the table above the lanes."""

    name: str
    value: str
    target: str = ""
    is_met: bool = True


@dataclass(frozen=True)
class Timeline:
    title: str
    start: float
    end: float
    sections: list[Section]
    description: str = ""
    markers: list[Marker] = field(default_factory=list)
    figures: list[Figure] = field(default_factory=list)


def write_timeline(timeline: Timeline, path: Path) -> None:
    # Without a literal "<", no label can end the script element that holds the data.
    data = json.dumps(asdict(timeline), separators=(",", ":")).replace("<", "\\u003c")
    path.write_text(TEMPLATE_PATH.read_text().replace(DATA_PLACEHOLDER, data), encoding="utf-8")
