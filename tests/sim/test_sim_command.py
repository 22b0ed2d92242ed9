"""The command line of roamlink-sim."""

import functools
import json
import tomllib
from pathlib import Path

import pytest

SCENARIO = Path(__file__).resolve().parents[2] / "scenarios" / "clean_wifi_failure.toml"
DISTRIBUTIONS = (
    "audio_gap_ms",
    "impaired_span_talking_ms",
    "lost_frame_count",
    "gap_recovery_ms",
    "move_bytes",
    "reattach_ms",
    "check_link_share",
    "registration_ms",
    "redundancy_ms",
    "call_setup_ms",
)
SCALARS = (
    "on_time_ratio",
    "mean_frame_size",
    "mean_frame_size_steady",
    "air_byte_ratio",
    "check_bits_per_s",
    "file_link_utilization",
)


@pytest.fixture
def run_sim(run_program):
    return functools.partial(run_program, "roamlink-sim")


def parse_summary(result):
    return [json.loads(line) for line in result.stdout.splitlines()][-1]


def test_summary_has_every_metric_and_report_is_written(run_sim, tmp_path):
    report = tmp_path / "report.html"
    summary = parse_summary(
        run_sim("run", SCENARIO, "--scale", "0.04", "--json", "--worst", "1", "--report", report)
    )
    for name in DISTRIBUTIONS:
        assert {"count", "p50", "p99", "max"} <= summary[name].keys()
    assert set(SCALARS) <= summary.keys()
    assert summary["audio_gap_ms"]["count"] == 4
    assert summary["violations"] == {"P1": 0, "P2": 0, "P3": 0, "P4": 0, "P5": 0, "liveness": 0}
    assert "<svg" in report.read_text()


def test_runs_pool_their_samples(run_sim):
    summary = parse_summary(run_sim("run", SCENARIO, "--scale", "0.02", "--runs", "3", "--json"))
    assert summary["audio_gap_ms"]["count"] == 6


def test_trace_shows_frames_faults_and_drops(run_sim):
    output = run_sim("run", SCENARIO, "--scale", "0.02", "--trace", "phone-0,phone-1").stdout
    for expected in ("SUBMIT", "DELIVER", "PATHS", "FAULT phone-0/wifi0", "DROPPED link_down"):
        assert expected in output


def test_violation_gives_exit_status_1_and_is_reproducible(run_sim, tmp_path):
    planted_bug = ("--set", "tuning.skips_leases=true", "--json")
    result = run_sim("fuzz", "--seeds", "1..20", *planted_bug, expected_status=1)
    assert parse_summary(result)["violations"]["P1"] > 0
    violation = json.loads(result.stdout.splitlines()[0])
    seed = str(violation["seed"])
    scenario = tmp_path / "case.toml"
    scenario.write_text(run_sim("fuzz", "--seeds", seed, "--print-scenario").stdout)
    result = run_sim("run", scenario, "--seed", seed, *planted_bug, expected_status=1)
    assert violation in [json.loads(line) for line in result.stdout.splitlines()]


def test_failing_seeds_are_listed_in_order_with_their_checks(run_sim):
    planted_bug = ("--set", "tuning.skips_leases=true")
    output = run_sim("fuzz", "--seeds", "1..20", "--list-failures", *planted_bug).stdout
    seeds = [int(line.split()[0]) for line in output.splitlines()]
    assert seeds == sorted(set(seeds))
    assert " media_without_lease" in output


@pytest.mark.parametrize(("seed", "added_faults"), [(1411120, set()), (5, {"step"})])
def test_hidden_clock_steps_keep_the_workload_of_a_seed(run_sim, seed, added_faults):
    announced, hidden = (
        tomllib.loads(run_sim("fuzz", f"--seeds={seed}", "--print-scenario", *options).stdout)
        for options in ((), ("--hidden-clock-steps",))
    )
    steps = [fault for fault in hidden["faults"].values() if fault["type"] == "clock_step"]
    assert {step.pop("is_hidden") for step in steps} == {True}
    assert hidden["faults"].keys() - announced["faults"].keys() == added_faults
    assert announced["faults"].items() <= hidden["faults"].items()
    for table in ("pool", "links", "populations", "voice", "calls"):
        assert hidden[table] == announced[table]


@pytest.mark.parametrize(
    ("arguments", "expected_message"),
    [
        (("run", "missing.toml"), "missing.toml: no such scenario file"),
        (("run", SCENARIO, "--scale", "0"), "--scale"),
        (("run", SCENARIO, "--set", "pool.size=1"), "pool.size: unknown key"),
        (("run", SCENARIO, "--trace", "nobody"), 'no phone is named "nobody"'),
        (("run", SCENARIO, "--report", "missing/report.html"), "Directory does not exist"),
        (("fuzz", "--seeds", "9..1"), "FIRST <= LAST"),
    ],
)
def test_usage_errors(run_sim, arguments, expected_message):
    assert expected_message in run_sim(*arguments, expected_status=2).stderr
