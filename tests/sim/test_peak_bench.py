"""The command that runs the peak suite."""

import json
import subprocess
import sys
from pathlib import Path

import pytest

from bench.sim.peak_suite import CASES
from bench.sim.peak_table import Row

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2]


@pytest.fixture
def run_suite(build_directory):
    def run(*arguments):
        simulator = build_directory / "bin" / "roamlink-sim"
        command = [sys.executable, "-m", "bench.sim.peak_bench", f"--simulator={simulator}"]
        return subprocess.run(
            [*command, "--scale=0.002", "--jobs=2", *arguments],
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
    assert "!76" in result.stdout


def test_unknown_case_is_a_usage_error(run_suite):
    result = run_suite("nothing")
    assert result.returncode == 2
    assert "peak_elastic" in result.stderr
