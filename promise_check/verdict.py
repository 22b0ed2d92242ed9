"""The result of checking a history."""

from collections import Counter
from dataclasses import dataclass, field


@dataclass(frozen=True)
class Finding:
    check: str
    time: float
    message: str
    is_time_bound: bool
    """The check is a time bound, which holds only if the machine runs the programs on time."""


@dataclass
class Verdict:
    counts: Counter[str] = field(default_factory=Counter)
    """How many cases each check covered."""
    maxima: dict[str, float] = field(default_factory=dict)
    violations: list[Finding] = field(default_factory=list)
    stalled: list[Finding] = field(default_factory=list)
    """Missed time bounds whose excess is no longer than the recorded scheduling stalls."""

    def expect(self, is_kept: bool, check: str, time: float, message: str) -> None:
        self.counts[check] += 1
        if not is_kept:
            self.violations.append(Finding(check, time, message, is_time_bound=False))

    def add_missed_bound(
        self, check: str, time: float, message: str, *, excess_ms: float, stall_ms: float
    ) -> None:
        finding = Finding(check, time, f"{message}; stall_ms={stall_ms:.0f}", is_time_bound=True)
        (self.stalled if excess_ms <= stall_ms else self.violations).append(finding)

    def update_maximum(self, name: str, value: float) -> None:
        self.maxima[name] = round(max(self.maxima.get(name, value), value), 1)
