"""The seed gate, on small ranges of its own and with defects planted by scenario keys."""

import re
import subprocess
import sys
from pathlib import Path

import pytest

from tests.sim.seed_gate.known_failures import load_known_failures
from tests.sim.seed_gate.ranges import RANGES_PATH

REPOSITORY = Path(__file__).parents[2]
RANGES = "[small]\noriginal_seeds = [[1, 2]]\nadded_seeds = [[3, 6]]\n"
# Prints a summary in which the even seeds fail CHECK.
FAKE_SIMULATOR = """#!/bin/bash
[[ $1 == fuzz ]] && exit
checks='{}'; status=0
((${3#--seed=} % 2 == 0)) && { checks='{"CHECK": 3}'; status=1; }
echo '{"event": "summary", "counts": {"late_frames_on_asymmetric_paths": 2},' \\
  '"delay_ms": {"count": 1, "mean": '"${3#--seed=}"'}, "violations_by_check": '"$checks}"
exit $status
"""


@pytest.fixture
def run_gate(tmp_path):
    def run(simulator, ranges, *options):
        ranges_path = tmp_path / "ranges.toml"
        ranges_path.write_text(ranges)
        command = [sys.executable, "-m", "tests.sim.seed_gate", simulator, *map(str, options)]
        command.append(f"--ranges-file={ranges_path}")
        return subprocess.run(command, cwd=REPOSITORY, capture_output=True, text=True, check=False)

    return run


@pytest.fixture
def write_simulator(tmp_path):
    def write(check="slow_resume", script=FAKE_SIMULATOR):
        path = tmp_path / "simulator"
        path.write_text(script.replace("CHECK", check))
        path.chmod(0o755)
        return path

    return write


def format_ranges(original_ceiling=1, all_ceiling=3, max_mean=3.5):
    return (
        f"{RANGES}original_ceilings = {{ slow_resume = {original_ceiling} }}\n"
        f"all_ceilings = {{ slow_resume = {all_ceiling} }}\n"
        f"all_max_means = {{ delay_ms = {max_mean} }}\n"
    )


def test_counts_at_their_ceilings_pass(run_gate, write_simulator):
    result = run_gate(write_simulator(), format_ranges())
    assert result.returncode == 0
    assert re.findall(r"slow_resume +(\d+ / \d+)", result.stdout) == ["1 / 1", "3 / 3"]
    assert "exempt: late_frames_on_asymmetric_paths 12, in 6 seeds" in result.stdout


@pytest.mark.parametrize(
    ("ranges", "expected_text"),
    [
        (format_ranges(original_ceiling=0), "original seeds: slow_resume 1 > 0\n  seeds: 2\n"),
        (format_ranges(all_ceiling=2), "all seeds: slow_resume 3 > 2\n  seeds: 2 4 6\n"),
        (format_ranges(max_mean=3.4), "all seeds: mean delay_ms 3.5 > 3.4\n"),
        (RANGES, "all seeds: slow_resume 3 > 0\n"),
    ],
)
def test_value_above_its_ceiling_fails(run_gate, write_simulator, ranges, expected_text):
    result = run_gate(write_simulator(), ranges)
    assert result.returncode == 1
    assert expected_text in result.stdout


@pytest.mark.parametrize("check", ["late_frame", "stray_media", "a_future_check"])
def test_safety_check_cannot_have_a_ceiling(run_gate, write_simulator, check):
    simulator = write_simulator(check)
    assert run_gate(simulator, RANGES, "--only=safety").returncode == 1
    assert run_gate(simulator, RANGES, "--only=ceilings").returncode == 0
    result = run_gate(simulator, f"{RANGES}all_ceilings = {{ {check} = 3 }}")
    assert result.returncode == 2
    assert "cannot have a ceiling" in result.stderr


@pytest.mark.parametrize(
    ("check", "set_name", "max_value", "expected_status"),
    [
        ("slow_resume", "original", 1, 0),
        ("slow_resume", "original", 0, 1),
        ("slow_resume", "all", 3, 1),
        ("stray_media", "original", 1, 1),
        ("late_frame", "original", 1, 1),
    ],
)
def test_known_row_excuses_only_itself_up_to_its_bound(
    run_gate, write_simulator, tmp_path, check, set_name, max_value, expected_status
):
    (tmp_path / "known_failures.toml").write_text(
        f"rows = [{{ issue = 'bug-1', range_name = 'small', set_name = '{set_name}', "
        f"label = '{check}', max_value = {max_value} }}]"
    )
    result = run_gate(write_simulator(check), RANGES, "--original-seeds")
    assert result.returncode == expected_status
    assert ("XFAIL" in result.stdout) == (expected_status == 0)


@pytest.mark.parametrize(
    ("check", "seeds", "expected_status"),
    [("late_frame", [2, 4, 6], 0), ("late_frame", [1, 2, 4], 1), ("stray_media", [2, 4, 6], 1)],
)
def test_known_late_seed_excuses_no_other_seed_or_check(
    run_gate, write_simulator, tmp_path, check, seeds, expected_status
):
    entries = (f"{{ issue = 'bug-1', range_name = 'small', seed = {seed} }}" for seed in seeds)
    (tmp_path / "known_failures.toml").write_text(f"late_seeds = [{', '.join(entries)}]")
    assert run_gate(write_simulator(check), RANGES).returncode == expected_status


@pytest.mark.parametrize("script", ["#!/bin/bash\nkill -KILL $$", "#!/bin/bash\nexit 0"])
def test_run_without_a_summary_fails(run_gate, write_simulator, script):
    result = run_gate(write_simulator(script=script), RANGES)
    assert result.returncode == 1
    assert "abnormal_exit 6 > 0" in result.stdout


@pytest.mark.parametrize(
    ("old_text", "new_text", "abnormal_count"),
    [
        ("fuzz ]] && exit", "fuzz ]] && exit 1", 6),
        ("exit $status", "((status)) && echo 'a.cc:1:1: runtime error: ' >&2; exit $status", 3),
    ],
)
def test_sanitizer_report_outside_the_run_fails(
    run_gate, write_simulator, old_text, new_text, abnormal_count
):
    simulator = write_simulator(script=FAKE_SIMULATOR.replace(old_text, new_text))
    result = run_gate(simulator, format_ranges())
    assert result.returncode == 1
    assert f"abnormal_exit {abnormal_count} > 0" in result.stdout


@pytest.mark.parametrize(
    ("check", "options"), [("late_frame", ()), ("slow_resume", ("--set=a=1",))]
)
def test_stale_results_are_refused(run_gate, write_simulator, tmp_path, check, options):
    path = tmp_path / "shard.json"
    assert run_gate(write_simulator(), format_ranges(), "--save", path).returncode == 0
    result = run_gate(write_simulator(check), format_ranges(), *options, "--load", path)
    assert result.returncode == 2
    assert "was saved with another simulator" in result.stderr


def test_relaxation_is_refused_without_git_history(run_gate, write_simulator, tmp_path):
    (tmp_path / "release_ranges.toml").write_text(format_ranges())
    result = run_gate(write_simulator(), format_ranges(all_ceiling=4))
    assert result.returncode == 2
    assert "the ceiling of slow_resume rose from 3 to 4" in result.stderr


def test_shards_give_the_result_of_one_run(run_gate, write_simulator, tmp_path):
    simulator, ranges = write_simulator(), format_ranges(all_ceiling=2)
    paths = [tmp_path / f"shard{index}.json" for index in range(4)]
    for index, path in enumerate(paths):
        assert run_gate(simulator, ranges, "--shard", index, 4, "--save", path).returncode == 0
    merged = run_gate(simulator, ranges, "--load", *paths)
    assert (merged.returncode, merged.stdout) == (1, run_gate(simulator, ranges).stdout)
    assert "seed 4 has no result" in run_gate(simulator, ranges, "--load", *paths[:3]).stderr


@pytest.mark.parametrize(
    ("ranges", "expected_message"),
    [
        (format_ranges(all_ceiling=4), "the ceiling of slow_resume rose from 3 to 4"),
        (format_ranges().replace("= 3 }", "= 3, call_stuck = 1 }"), "call_stuck rose from 0 to 1"),
        (format_ranges(max_mean=3.6), "the maximum mean of delay_ms rose"),
        (format_ranges().replace("[[3, 6]]", "[3, 5, 6, 7]"), "seed 4 was removed"),
        (format_ranges().replace("small", "other"), "range small was removed"),
    ],
)
def test_committed_relaxation_is_refused(
    run_gate, write_simulator, tmp_path, ranges, expected_message
):
    git = ["git", "-C", tmp_path, "-c", "user.name=test", "-c", "user.email=test@example.com"]
    subprocess.run([*git, "init", "--quiet"], check=True)
    for text in (format_ranges(all_ceiling=5), format_ranges(), ranges):
        (tmp_path / "ranges.toml").write_text(text)
        subprocess.run([*git, "add", "ranges.toml"], check=True)
        subprocess.run([*git, "commit", "--quiet", "--message=Change the ranges"], check=True)
        result = run_gate(write_simulator(), text)
        assert result.returncode == (2 if text == ranges else 0)
    assert expected_message in result.stderr


def test_printed_command_reproduces_a_planted_defect(run_gate, build_directory, tmp_path):
    simulator = build_directory.resolve() / "bin/roamlink-sim"
    ranges = "[small]\noriginal_seeds = [[1, 20]]"
    result = run_gate(simulator, ranges, "--set=tuning.skips_leases=true")
    assert result.returncode == 1
    failure = re.search(
        r"media_without_lease \d+ > 0\n +seeds: (\d+).*\n +run: (.*)", result.stdout
    )
    command = failure[2].replace("SEED", failure[1])
    rerun = subprocess.run(command, shell=True, cwd=tmp_path, capture_output=True, text=True)
    assert "media_without_lease" in rerun.stdout


def test_every_mark_of_the_gate_names_a_known_issue():
    known_failures = load_known_failures(RANGES_PATH)
    readme = (REPOSITORY / "README.md").read_text()
    issues = {each.issue for each in (*known_failures.rows, *known_failures.late_seeds)}
    assert {issue for issue in issues if f"\n| {issue} |" not in readme} == set()
    assert {each.issue for each in known_failures.late_seeds} <= {"clock-1", "clock-2"}
