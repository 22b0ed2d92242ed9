"""Compares the results of a range with its ceilings."""

import math
from collections.abc import Iterator
from dataclasses import dataclass

from .ranges import CHECKS_WITH_CEILING, GateError, SeedRange, SeedSet
from .runner import EXEMPT_FRAME_COUNTS, SeedResult


@dataclass(frozen=True)
class Comparison:
    """The count of seeds that fail a check, or the mean of a metric, beside its ceiling."""

    label: str
    value: float
    ceiling: float
    seeds: list[int]  # Those that contribute to `value`.
    is_safety_check: bool = False

    @property
    def exceeds_ceiling(self) -> bool:
        return self.value > self.ceiling

    def format_row(self) -> str:
        verdict = ""
        if self.exceeds_ceiling:
            verdict = "SAFETY VIOLATION" if self.is_safety_check else "ABOVE CEILING"
        return f"  {self.label:<30}{self.value:>7g} / {self.ceiling:<8g}{verdict}".rstrip()


def select_results(
    seed_range: SeedRange, set_name: str, results: list[SeedResult]
) -> list[SeedResult]:
    """Return one result for each seed of the set, in order. Raise GateError if one is missing."""
    by_seed = {result.seed: result for result in results if result.range_name == seed_range.name}
    seeds = seed_range.seed_sets[set_name].seeds
    if missing_seeds := seeds - by_seed.keys():
        raise GateError(f"range {seed_range.name}: seed {min(missing_seeds)} has no result")
    return [by_seed[seed] for seed in sorted(seeds)]


def compare_results(seed_set: SeedSet, results: list[SeedResult]) -> Iterator[Comparison]:
    """Compare each check that has a failure or a ceiling, and each metric with a maximum mean."""
    failed_checks = {check for result in results for check in result.failed_checks}
    for check in sorted(failed_checks | seed_set.ceilings.keys()):
        seeds = [result.seed for result in results if check in result.failed_checks]
        is_safety_check = check not in CHECKS_WITH_CEILING
        yield Comparison(check, len(seeds), seed_set.get_ceiling(check), seeds, is_safety_check)
    for metric, max_mean in seed_set.max_means.items():
        parts = {
            each.seed: each.distributions[metric]
            for each in results
            if metric in each.distributions
        }
        total = sum(part["mean"] * part["count"] for part in parts.values())
        sample_count = sum(part["count"] for part in parts.values())
        mean = round(total / sample_count, 2) if sample_count else math.inf
        yield Comparison(f"mean {metric}", mean, max_mean, list(parts))


def format_exempt_frames(results: list[SeedResult]) -> Iterator[str]:
    for name in EXEMPT_FRAME_COUNTS:
        counts = [count for result in results if (count := result.exempt_frame_counts.get(name))]
        if counts:
            yield f"  exempt: {name} {sum(counts)}, in {len(counts)} seeds"
