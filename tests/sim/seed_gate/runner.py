"""Runs one seed in a process of its own, so that a crash also names its seed."""

import hashlib
import json
import shlex
import subprocess
import tempfile
from dataclasses import dataclass, field
from pathlib import Path

from .ranges import GateError, SeedRange

CASE_DIRECTORY = Path(__file__).parents[1] / "cases"
# The counts of frames that were delivered after their deadline, but that the checker exempts.
EXEMPT_FRAME_COUNTS = (
    "late_frames_on_asymmetric_paths",
    "late_frames_after_hidden_clock_steps",
    "late_frames_beyond_p2",
)
ABNORMAL_EXIT = "abnormal_exit"
# A report of GCC's UBSan has only the second.
SANITIZER_MARKERS = ("Sanitizer", "runtime error:")


@dataclass(frozen=True)
class SeedResult:
    range_name: str
    seed: int
    failed_checks: list[str]
    exempt_frame_counts: dict[str, int] = field(default_factory=dict)
    # The "count" and "mean" of each metric that has a maximum mean.
    distributions: dict[str, dict[str, float]] = field(default_factory=dict)


@dataclass(frozen=True)
class Simulator:
    program: Path
    generator: Path  # The simulator whose `fuzz` generates the scenarios.
    overrides: list[str]

    def compute_digest(self) -> str:
        """Return a hash of the inputs that determine the result of a seed."""
        digest = hashlib.sha256(json.dumps(self.overrides).encode())
        for path in (self.program, self.generator, *sorted(CASE_DIRECTORY.glob("*.toml"))):
            with path.open("rb") as file:
                digest.update(hashlib.file_digest(file, "sha256").digest())
        return digest.hexdigest()

    def make_generate_command(self, seed_range: SeedRange, seed: int | str) -> list[str]:
        options = [f"--seeds={seed}", *seed_range.fuzz_options, "--print-scenario"]
        return [str(self.generator), "fuzz", *options]

    def make_run_command(self, seed_range: SeedRange, seed: int | str, fuzz_path: str) -> list[str]:
        scenario = CASE_DIRECTORY / seed_range.case_file if seed_range.case_file else fuzz_path
        options = [f"--seed={seed}", *(f"--set={override}" for override in self.overrides)]
        return [str(self.program), "run", str(scenario), *options]

    def format_shell_command(self, seed_range: SeedRange) -> str:
        """Return the command line that runs one seed, with the placeholder SEED."""
        run_line = shlex.join(self.make_run_command(seed_range, "SEED", "case.toml"))
        if seed_range.case_file:
            return run_line
        generate_line = shlex.join(self.make_generate_command(seed_range, "SEED"))
        return f"{generate_line} > case.toml && {run_line}"

    def run_seed(self, seed_range: SeedRange, seed: int) -> SeedResult:
        with tempfile.NamedTemporaryFile(suffix=".toml") as fuzz_file:
            if not seed_range.case_file:
                generation = run_program(self.make_generate_command(seed_range, seed))
                if generation.returncode != 0:
                    return report_abnormal_exit(seed_range, seed, generation)
                Path(fuzz_file.name).write_text(generation.stdout)
            command = self.make_run_command(seed_range, seed, fuzz_file.name)
            process = run_program([*command, "--json", "--threads=1"])
        return parse_result(seed_range, seed, process)


def report_abnormal_exit(
    seed_range: SeedRange, seed: int, process: subprocess.CompletedProcess[str]
) -> SeedResult:
    print(f"{seed_range.name}, seed {seed}: status {process.returncode}\n{process.stderr}")
    return SeedResult(seed_range.name, seed, [ABNORMAL_EXIT])


def parse_result(
    seed_range: SeedRange, seed: int, process: subprocess.CompletedProcess[str]
) -> SeedResult:
    # The text after the last newline is empty, or a record that a crash has truncated.
    records = [json.loads(line) for line in process.stdout.split("\n")[:-1]]
    summary = next((record for record in records if record["event"] == "summary"), None)
    # A sanitizer also exits with 1, and may do so after the summary.
    if (
        summary is None
        or process.returncode != (1 if summary["violations_by_check"] else 0)
        or any(marker in process.stderr for marker in SANITIZER_MARKERS)
    ):
        return report_abnormal_exit(seed_range, seed, process)
    metrics = {metric for each in seed_range.seed_sets.values() for metric in each.max_means}
    return SeedResult(
        seed_range.name,
        seed,
        failed_checks=sorted(summary["violations_by_check"]),
        exempt_frame_counts={name: summary["counts"].get(name, 0) for name in EXEMPT_FRAME_COUNTS},
        distributions={metric: summary[metric] for metric in metrics if summary[metric]["count"]},
    )


def run_program(command: list[str]) -> subprocess.CompletedProcess[str]:
    """Run `command`. Raise GateError on a usage error, which no other seed would avoid."""
    process = subprocess.run(command, capture_output=True, text=True, check=False)
    if process.returncode == 2:
        raise GateError(f"{shlex.join(command)}: {process.stderr.strip()}")
    return process
