"""The ranges of seeds with their ceilings, and the rule that the file only gets stricter."""

import math
import subprocess
import tomllib
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

RANGES_PATH = Path(__file__).with_name("ranges.toml")
# Beside the ranges file. It bounds the ranges where the git history is absent or truncated.
RELEASE_RANGES_NAME = "release_ranges.toml"
# The git object of a ranges file that lacks the release's counts of slow_recovery, and otherwise
# equals RELEASE_RANGES_NAME. See journal/seed-gate.md.
INCOMPLETE_RANGES_OBJECT = "d3bede8b820179731a9b3029d978a07aba1993bd"
# Only these checks of continuity and liveness can have a ceiling. Any other, also a new one, is a
# safety check.
CHECKS_WITH_CEILING = (
    "slow_resume",
    "impaired_audio",
    "unexplained_loss",
    "slow_recovery",
    "call_stuck",
    "transfer_stuck",
    "registry_stuck",
)


class GateError(Exception):
    """The gate cannot give a result."""


@dataclass(frozen=True)
class SeedSet:
    seeds: frozenset[int]
    ceilings: dict[str, int]  # The number of seeds that may fail, by check.
    max_means: dict[str, float]  # By metric, over the samples of all seeds.

    def get_ceiling(self, check: str) -> int:
        return self.ceilings.get(check, 0)


@dataclass(frozen=True)
class SeedRange:
    name: str
    seed_sets: dict[str, SeedSet]  # "original", and its superset "all"
    case_file: str | None  # In tests/sim/cases/. Without it, `fuzz` generates each scenario.
    fuzz_options: tuple[str, ...]


def parse_seeds(items: list[int | list[int]]) -> frozenset[int]:
    """Expand `items`, each a seed or an inclusive interval [first, last]."""
    intervals = ([item, item] if isinstance(item, int) else item for item in items)
    return frozenset(seed for first, last in intervals for seed in range(first, last + 1))


def parse_ranges(text: str) -> dict[str, SeedRange]:
    ranges = {}
    for name, table in tomllib.loads(text).items():
        original_seeds = parse_seeds(table["original_seeds"])
        all_seeds = original_seeds | parse_seeds(table.get("added_seeds", []))
        seed_sets = {
            set_name: SeedSet(
                seeds, table.get(f"{set_name}_ceilings", {}), table.get(f"{set_name}_max_means", {})
            )
            for set_name, seeds in (("original", original_seeds), ("all", all_seeds))
        }
        for seed_set in seed_sets.values():
            if checks := sorted(seed_set.ceilings.keys() - CHECKS_WITH_CEILING):
                raise GateError(f"range {name}: the safety checks {checks} cannot have a ceiling")
        ranges[name] = SeedRange(
            name, seed_sets, table.get("case_file"), tuple(table.get("fuzz_options", []))
        )
    return ranges


def list_relaxations(earlier: dict[str, SeedRange], current: dict[str, SeedRange]) -> Iterator[str]:
    """Describe each way in which `current` demands less than `earlier`."""
    for name, earlier_range in earlier.items():
        current_range = current.get(name)
        if current_range is None:
            yield f"range {name} was removed"
            continue
        for key in ("case_file", "fuzz_options"):
            if getattr(current_range, key) != getattr(earlier_range, key):
                yield f"{name}: {key} changed"
        for set_name, earlier_set in earlier_range.seed_sets.items():
            current_set = current_range.seed_sets[set_name]
            if removed_seeds := earlier_set.seeds - current_set.seeds:
                yield f"{name}, {set_name} seeds: seed {min(removed_seeds)} was removed"
            for check, ceiling in current_set.ceilings.items():
                if ceiling > earlier_set.get_ceiling(check):
                    yield (
                        f"{name}, {set_name} seeds: the ceiling of {check} rose from "
                        f"{earlier_set.get_ceiling(check)} to {ceiling}"
                    )
            for metric, max_mean in earlier_set.max_means.items():
                if current_set.max_means.get(metric, math.inf) > max_mean:
                    yield f"{name}, {set_name} seeds: the maximum mean of {metric} rose"


def load_ranges(path: Path = RANGES_PATH) -> dict[str, SeedRange]:
    """Read `path`. Refuse it if the release or an ancestor commit has stricter ranges."""

    def run_git(*arguments: str) -> str:
        command = ["git", "-C", str(path.parent), *arguments]
        return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout

    def refuse_relaxations(earlier_text: str, origin: str) -> None:
        if relaxations := list(list_relaxations(parse_ranges(earlier_text), ranges)):
            raise GateError(f"{path} is less strict than in {origin}: {'; '.join(relaxations)}")

    ranges = parse_ranges(path.read_text())
    release_path = path.with_name(RELEASE_RANGES_NAME)
    if path == RANGES_PATH or release_path.exists():
        refuse_relaxations(release_path.read_text(), RELEASE_RANGES_NAME)
    if not any((directory / ".git").exists() for directory in path.resolve().parents):
        return ranges
    commits = run_git("log", "--full-history", "--format=%h", "--", path.name)
    for commit in commits.split():
        git_object = run_git("rev-parse", f"{commit}:./{path.name}").strip()
        if git_object != INCOMPLETE_RANGES_OBJECT:
            refuse_relaxations(run_git("show", git_object), commit)
    return ranges
