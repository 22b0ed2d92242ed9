"""The benchmarks that replay traces, on synthetic ones."""

import lzma
import subprocess
import sys
from pathlib import Path

import pytest

from bench.lab.trace_bench import FILE_SYSTEMS, measure_call, measure_file
from bench.link_traces import compute_call_bound, load_links

STEADY_TIMES_MS = range(5, 1001, 5)
"""2.4 Mbit/s."""
PAUSED_TIMES_MS = [time_ms for time_ms in range(5, 2001, 5) if not 1000 < time_ms < 1285]


def write_trace(path, values):
    data = "".join(f"{value}\n" for value in values).encode()
    path.write_bytes(lzma.compress(data) if path.suffix == ".xz" else data)


@pytest.fixture
def trace_directory(tmp_path):
    directory = tmp_path / "traces"
    directory.mkdir()
    write_trace(directory / "paused.up.xz", PAUSED_TIMES_MS)
    write_trace(directory / "paused.down", STEADY_TIMES_MS)
    write_trace(directory / "slow.capacity", STEADY_TIMES_MS)
    write_trace(directory / "slow.delay.xz", [30] * 100 + [95] * 100)
    return directory


@pytest.fixture
def links(trace_directory, tmp_path):
    return load_links(trace_directory, tmp_path / "copies")


def test_bound_counts_a_frame_if_any_link_delivers_it_in_time(links):
    paused, slow = links
    times_ms = range(2000, 4000, 20)
    # Of 100 frames, those from 1,020 to 1,180 ms wait for over 85 ms.
    alone = compute_call_bound([paused], times_ms, times_ms)
    assert (alone.on_time_ratio, alone.usable_on_time_ratio, alone.gap_ms) == (0.955, 0.95, 180)
    both = compute_call_bound([paused, slow], times_ms, times_ms)
    assert (both.on_time_ratio, both.usable_on_time_ratio, both.gap_ms) == (1, 0.95, 0)


@pytest.mark.parametrize(
    ("content", "message"),
    [(b"", "at least one value"), (b"5\n4\n", "never decrease"), (b"a\n", "one integer per line")],
)
def test_invalid_trace_is_refused(trace_directory, tmp_path, content, message):
    (trace_directory / "paused.down").write_bytes(content)
    with pytest.raises(ValueError, match=message):
        load_links(trace_directory, tmp_path / "copies")


def test_call_in_the_lab_loses_what_the_trace_delays(links):
    result = measure_call(links[:1], "roamlink", duration_s=4)
    assert result.bound.on_time_ratio < 0.97
    assert 0.5 < result.on_time_ratio <= result.bound.on_time_ratio + 0.005


@pytest.mark.parametrize("system", FILE_SYSTEMS)
def test_file_in_the_lab_stays_within_the_capacity_of_the_trace(links, system):
    assert 0 < measure_file(links[0], system, duration_s=4).utilization < 1


def test_simulator_replays_a_directory(trace_directory):
    command = [sys.executable, "-m", "bench.sim.trace_bench", trace_directory, "--duration=20"]
    output = subprocess.check_output(command, cwd=Path(__file__).parents[2], text=True)
    rows = [[cell.strip() for cell in line.split("|")[1:-1]] for line in output.splitlines()]
    cells = {tuple(row[:2]): row[2:] for row in rows}
    assert cells["paused", "call"][1] == "0.9550 / 0.9500"
    assert 0.8 < float(cells["paused", "call"][0]) <= 0.96
    assert 0.1 < float(cells["paused", "file"][4]) < 1
