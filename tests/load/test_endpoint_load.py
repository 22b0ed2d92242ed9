"""roamlink-load with whole Endpoints. Time bounds need an idle machine, so these assert safety."""

import json
from pathlib import Path

import pytest

SCENARIO_PATH = Path(__file__).resolve().parents[2] / "scenarios" / "clean_wifi_failure.toml"
TIMING_CHECKS = {"slow_resume", "impaired_audio", "unexplained_loss", "late_frame"}
RUN_TIMEOUT_S = 120
SCENARIO = """
extends = "{base}"
duration_s = 12

[measurement]
steady_start_s = 4
fault_s = 6
window_s = 5

[populations.phone]
count = 6

[calls.pair]
count = 3

[transfers.upload]
from = "phone"
size_mb = 0.2
start_s = 3

[faults.wifi]
start_s = 6

[faults.server]
type = "server_crash"
count = 1
start_s = 6.5
"""
SYMMETRIC_NATS = [
    f"--set=links.{link}.nat={{port_restricted=0, symmetric=1}}" for link in ("wifi", "lte")
]


def read_summary(process):
    status = process.wait_for_exit(RUN_TIMEOUT_S)
    assert process.read_stdout(), process.read_stderr()
    summary = json.loads(process.read_stdout().splitlines()[-1])
    assert status == (1 if summary["violations_by_check"] else 0), process.read_stderr()
    return summary


@pytest.fixture
def start_load(build_directory, stopped_pool):
    path = stopped_pool.directory / "scenario.toml"
    path.write_text(SCENARIO.format(base=SCENARIO_PATH))

    def start(*arguments):
        program = build_directory / "bin" / "roamlink-load"
        return stopped_pool.start_process(program, "run", path, "--threads=2", "--json", *arguments)

    return start


@pytest.fixture
def start_shard(start_load, loopback_pool):
    """Each phone is a region of its own, so that calls cross shards."""

    def start(shard, *arguments):
        return start_load(
            f"--fleet-dir={loopback_pool.fleet_directory}",
            f"--shard={shard}",
            "--set=populations.phone={crew_size=1, region_size=1}",
            "--set=calls.pair.pairing=uniform",
            *arguments,
        )

    return start


def test_calls_and_file_cross_real_relays_through_link_and_server_failure(start_load):
    summary = read_summary(start_load(*SYMMETRIC_NATS))
    assert summary["violations_by_check"].keys() <= TIMING_CHECKS
    assert summary["relayed_media_share"] == 1
    assert summary["audio_gap_ms"]["count"] == 6
    assert summary["on_time_ratio"] > 0
    assert summary["counts"]["transfers_completed"] == 1
    assert summary["counts"]["sockets"] == 12
    assert summary["generator_lag_ms"]["count"] > 0
    assert summary["relay_transit_ms"]["count"] > 0
    assert summary["server_cores"] > 0


def test_group_call_crosses_real_relays(start_load):
    channel = ["--set=populations.phone.crew_size=6", "--set=calls.pair.channel_talk_share=1"]
    summary = read_summary(start_load(*SYMMETRIC_NATS, *channel))
    assert summary["violations_by_check"].keys() <= TIMING_CHECKS
    assert summary["relayed_media_share"] == 1
    assert summary["on_time_ratio_steady"] > 0
    assert summary["air_byte_ratio_steady"] < 1, "a packet per listener would exceed plain SRTP"


def test_control_streams_yield_delay_traces(start_load, tmp_path):
    summary = read_summary(start_load(f"--delay-traces={tmp_path}", "--first-port=12000"))
    for kind, name in (("direct", "link.txt"), ("server", "server.txt")):
        frame_count = summary[f"control_{kind}_delay_ms"]["count"]
        assert frame_count > 0
        assert len((tmp_path / name).read_text().split()) == 2 * frame_count


def test_media_without_lease_is_reported(start_load):
    summary = read_summary(start_load(*SYMMETRIC_NATS, "--set=tuning.skips_leases=true"))
    assert summary["violations_by_check"]["media_without_lease"] > 0


def test_calls_on_a_lan_cross_sockets(start_load):
    summary = read_summary(start_load("--set=links.wifi={crew_lan_share=1, lan_delay_ms=2}"))
    assert summary["violations_by_check"].keys() <= TIMING_CHECKS
    assert summary["counts"]["sockets"] == 18
    assert summary["counts"]["socket_send_failures"] == 0
    assert summary["counts"]["transfers_completed"] == 1


def test_shards_run_one_world_and_print_one_summary(start_shard, tmp_path):
    report_path = tmp_path / "report.html"
    shards = [start_shard(f"{index}/6", f"--report={report_path}") for index in reversed(range(6))]
    summary, *other_summaries = map(read_summary, shards)
    assert other_summaries == [summary] * 5
    assert summary["violations_by_check"].keys() <= TIMING_CHECKS
    assert summary["streams"] == {"hit_talking": 6, "total": 6}
    assert summary["audio_gap_ms"]["count"] == 6
    assert summary["relayed_media_share"] < 1
    assert summary["counts"]["direct_datagrams_received"] > 0
    assert summary["counts"]["transfers_completed"] == 1
    assert summary["clock_error_ms"]["count"] == 6
    assert "Real sockets: 6 phones" in report_path.read_text()


def test_violation_in_another_shard_reaches_the_summary(start_shard):
    arguments = (*SYMMETRIC_NATS, "--set=tuning.skips_leases=true")
    shards = [start_shard(f"{index}/2", *arguments) for index in range(2)]
    for summary in map(read_summary, shards):
        assert summary["violations_by_check"]["media_without_lease"] > 0


def test_shards_with_different_workloads_are_refused(start_shard):
    for shard in [start_shard("0/2", "--seed=1"), start_shard("1/2", "--seed=2")]:
        assert shard.wait_for_exit(RUN_TIMEOUT_S) == 2
        assert "with seed 1" in shard.read_stderr()
        assert "with seed 2" in shard.read_stderr()
