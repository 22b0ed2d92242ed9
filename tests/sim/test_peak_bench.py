"""The command that runs the peak suite."""

import json
import re
import subprocess
import sys
from pathlib import Path

import pytest

from bench.sim.peak_suite import CASES, group_violations
from bench.sim.peak_table import Row

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2]


@pytest.fixture
def run_suite(build_directory):
    def run(*arguments):
        simulator = build_directory / "bin" / "roamlink-sim"
        command = [sys.executable, "-m", "bench.sim.peak_bench", f"--simulator={simulator}"]
        return subprocess.run(
            [*command, "--scale=0.002", "--jobs=2", "--runs=1", *arguments],
            cwd=SOURCE_DIRECTORY,
            capture_output=True,
            text=True,
            check=False,
        )

    return run


def test_every_case_has_a_scenario_file():
    assert CASES.keys() <= {path.stem for path in (SOURCE_DIRECTORY / "scenarios").iterdir()}


@pytest.mark.parametrize(
    ("target", "value", "is_missed"),
    [("<= 60", 60, False), ("<= 60", 80, True), (">= 0.9", 0.8, True), (">= 0.9", None, True)],
)
def test_target_is_missed_beyond_its_limit_or_without_a_value(target, value, is_missed):
    assert Row("metric", "", target).is_missed(value) == is_missed


def test_json_has_the_targets_of_a_case_and_the_loads_of_its_sweep(run_suite, tmp_path):
    plot_path = tmp_path / "load.svg"
    sweep = ("--sweep", "--loads", "0.2", "8", f"--plot={plot_path}")
    result = run_suite("elastic", "--seed=7", "--json", *sweep)
    assert result.returncode == 0, result.stderr
    case, light, heavy = map(json.loads, result.stdout.splitlines())
    assert (case["scenario"], case["seed"], case["load"]) == ("peak_elastic", 7, None)
    assert case["targets"]["on_time_ratio"]["value"] == case["on_time_ratio"]
    assert light["on_time_ratio"] > heavy["on_time_ratio"]
    assert "<svg" in plot_path.read_text()


def test_override_reaches_the_simulator_and_a_miss_is_marked(run_suite):
    result = run_suite("elastic", "--seed=7", "--set=voice.frame_size=40")
    assert result.returncode == 0, result.stderr
    assert re.search(r"mean_frame_size_steady +>= 72 +\d+ MISSED", result.stdout)


def test_every_peak_scenario_is_a_case():
    assert {path.stem for path in (SOURCE_DIRECTORY / "scenarios").glob("peak_*")} <= CASES.keys()


@pytest.mark.parametrize(("target", "expected"), [("<= 5", 7), (">= 5", 3)])
def test_worst_seed_is_the_one_furthest_from_meeting_the_target(target, expected):
    summaries = [{"metric": value} for value in (5, None, 7, 3)]
    assert Row("metric", "", target).find_worst_value(summaries) == expected


def test_every_violation_is_in_one_group():
    by_check = {"late_frame": 1, "slow_resume": 2, "impaired_audio": 4, "call_stuck": 8}
    by_check |= {"unexplained_loss": 16, "early_close": 32}
    summary = {"violations_by_check": by_check, "violations": {"liveness": 8}}
    assert group_violations(summary) == {"safety": 33, "continuity": 6, "other": 24}


def test_two_variants_run_the_same_seeds(run_suite, build_directory):
    simulator = build_directory / "bin" / "roamlink-sim"
    comparison = (f"--compare={simulator}", "--compare-set=voice.frame_size=40")
    result = run_suite(
        "elastic_wifi_failure", "--quick", "--seed=7", "--runs=2", "--json", *comparison
    )
    assert result.returncode == 0, result.stderr
    runs = [
        (run["variant"], run["seed"], run["mean_frame_size_steady"] > 40)
        for run in map(json.loads, result.stdout.splitlines())
    ]
    assert runs == [("A", 7, True), ("A", 8, True), ("B", 7, False), ("B", 8, False)]


def test_missing_simulator_is_named_without_a_traceback(run_suite, tmp_path):
    result = run_suite("elastic_wifi_failure", "--quick", f"--compare={tmp_path / 'absent'}")
    assert result.returncode == 1
    assert "absent" in result.stderr
    assert "Traceback" not in result.stderr


def test_unknown_case_is_a_usage_error(run_suite):
    result = run_suite("nothing")
    assert result.returncode == 2
    assert "peak_elastic" in result.stderr
