"""A call and a file on recorded links, beside the best possible call, libwebrtc and TCP BBR."""

import argparse
import statistics
import sys
import tempfile
import time
from collections.abc import Callable, Sequence
from concurrent.futures import Future, ProcessPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from bench.lab.measurement import DEFAULT_JOB_COUNT, SRTP_BYTES_PER_S, count_sent_bytes
from bench.lab.systems import SYSTEMS, build_peers, find_missing_requirement
from bench.link_traces import (
    QUEUE_MS,
    WARMUP_S,
    CallBound,
    TracedLink,
    compute_call_bound,
    get_case_name,
    list_call_cases,
    parse_arguments,
    print_table,
)
from lab import LTE, WIFI, Direction, Fleet, Lab, Link, LinkProfile, Process

TCP_PEER = Path(__file__).parents[1] / "transfer" / "mptcp_peer.py"
CALL_SYSTEMS = ("roamlink", "webrtc-default", "webrtc-tuned")


@dataclass(frozen=True)
class CallResult:
    on_time_ratio: float
    gap_ms: int
    late_count: int
    byte_ratio: float
    """IP bytes that both phones sent, over one SRTP stream each."""
    bound: CallBound
    emulator_lag_ms: float


@dataclass(frozen=True)
class FileResult:
    utilization: float
    """Acknowledged bytes over the capacity of the uplink's trace."""
    emulator_lag_ms: float


def start_replay(links: Sequence[Link], traces: Sequence[TracedLink]) -> float:
    """Return the time 0 of the traces, after WARMUP_S of them."""
    start_time = time.monotonic()
    for link, trace in zip(links, traces, strict=True):
        for direction, delivery in (
            (Direction.UPLINK, trace.uplink),
            (Direction.DOWNLINK, trace.downlink),
        ):
            profile = LinkProfile(
                delay_ms=trace.base_delay_ms,
                queue_ms=QUEUE_MS,
                delivery_trace=str(delivery.path),
                delay_trace=str(trace.delay_path),
                trace_start_time=start_time,
            )
            link.set_profile(profile, direction)
    time.sleep(max(start_time + WARMUP_S - time.monotonic(), 0))
    return start_time


def measure_call(traces: Sequence[TracedLink], system: str, duration_s: int) -> CallResult:
    """Both phones talk. One has only the traced links, and the other clean Wi-Fi and LTE."""
    with tempfile.TemporaryDirectory() as directory, Lab(Path(directory)) as lab:
        call = SYSTEMS[system](lab, WIFI, LTE)
        hosts = [stream.sender.host for stream in call.streams]
        links = [hosts[0].wifi, hosts[0].lte]
        for link in links[len(traces) :]:
            link.set_down()
        for stream in call.streams:
            stream.sender.start_talking()
        call.wait_for_audio()
        trace_time = start_replay(links[: len(traces)], traces)
        start = lab.get_statistics()
        time.sleep(duration_s)
        end = lab.get_statistics()
        reports = [stream.get_report(start.time, end.time) for stream in call.streams]
        all_links = [link for host in hosts for link in host.links.values()]
        sent_bytes = count_sent_bytes(all_links, start, end)
    send_times_ms = [
        [(frame.send_time - trace_time) * 1000 for frame in report.frames] for report in reports
    ]
    return CallResult(
        on_time_ratio=statistics.mean(report.on_time_ratio for report in reports),
        gap_ms=max(report.gap_ms for report in reports),
        late_count=sum(report.late_count for report in reports),
        byte_ratio=sent_bytes / (len(reports) * SRTP_BYTES_PER_S * duration_s),
        bound=compute_call_bound(traces, *send_times_ms),
        emulator_lag_ms=end.max_lag_ms,
    )


Upload = tuple[Link, Callable[[], Process]]
"""The sender's link, and what starts the upload and returns the process that prints `progress`."""


def prepare_roamlink_upload(lab: Lab, source: Path) -> Upload:
    fleet = Fleet(lab)
    fleet.start_servers()
    alice = fleet.add_phone("alice", lte=lab.add_lte())
    bob = fleet.add_phone("bob", wired=lab.internet)
    return alice.lte, lambda: alice.start_transfer(bob, source)


def prepare_tcp_upload(lab: Lab, source: Path) -> Upload:
    alice = lab.add_host("alice", lte=lab.add_lte())
    bob = lab.add_host("bob", wired=lab.internet)
    receiver = bob.start_process(sys.executable, TCP_PEER, "--tcp")
    receiver.wait_for_event("ready")

    def start_upload() -> Process:
        alice.start_process(sys.executable, TCP_PEER, "--tcp", "--send", bob.wired.ipv4, source)
        return receiver

    return alice.lte, start_upload


FILE_SYSTEMS = {"roamlink": prepare_roamlink_upload, "tcp-bbr": prepare_tcp_upload}


def measure_file(trace: TracedLink, system: str, duration_s: int) -> FileResult:
    """The measurement starts with the upload, so it includes the ramp-up."""
    capacity_bits = trace.uplink.get_capacity_bits(WARMUP_S * 1000, (WARMUP_S + duration_s) * 1000)
    with tempfile.TemporaryDirectory() as directory, Lab(Path(directory)) as lab:
        source = Path(directory) / "source.bin"
        with source.open("wb") as file:
            file.truncate(capacity_bits // 8)
        link, start_upload = FILE_SYSTEMS[system](lab, source)
        end_time = start_replay([link], [trace]) + WARMUP_S + duration_s
        lab.get_statistics()
        process = start_upload()
        time.sleep(max(end_time - time.monotonic(), 0))
        sizes = [event["acknowledged_bytes"] for event in process.get_events("progress")]
        lag_ms = lab.get_statistics().max_lag_ms
    return FileResult(8 * max(sizes, default=0) / max(capacity_bits, 1), lag_ms)


def format_call_row(name: str, system: str, result: CallResult) -> list[str]:
    bound = result.bound
    return [
        name,
        system,
        f"{result.on_time_ratio:.4f}",
        f"{bound.on_time_ratio:.4f} / {bound.usable_on_time_ratio:.4f}",
        f"{result.gap_ms} / {bound.gap_ms}",
        str(result.late_count),
        f"{result.byte_ratio:.2f}",
        f"{result.emulator_lag_ms:.0f}",
    ]


def format_file_row(name: str, roamlink: FileResult, tcp: FileResult) -> list[str]:
    return [
        name,
        f"{roamlink.utilization:.2f}",
        f"{tcp.utilization:.2f}",
        f"{roamlink.utilization / tcp.utilization:.2f}" if tcp.utilization else "",
        f"{max(roamlink.emulator_lag_ms, tcp.emulator_lag_ms):.0f}",
    ]


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m bench.lab.trace_bench", description=__doc__)
    parser.add_argument(
        "--systems", nargs="+", choices=CALL_SYSTEMS, default=CALL_SYSTEMS, help="of the calls"
    )
    parser.add_argument(
        "--jobs", type=int, default=DEFAULT_JOB_COUNT, help="labs that run in parallel"
    )
    arguments, traces = parse_arguments(parser, ["call", "file"])
    if arguments.jobs < 1:
        parser.error("--jobs must be at least 1")
    systems = []
    for system in arguments.systems if "call" in arguments.workloads else ():
        if requirement := find_missing_requirement(system):
            print(f"Skipping {system}, which needs {requirement}.", file=sys.stderr)
        else:
            systems.append(system)
    if any(system.startswith("webrtc") for system in systems):
        build_peers()

    calls: dict[tuple[str, str], Future[CallResult]] = {}
    files: dict[str, list[Future[FileResult]]] = {}
    # The systems of one case are adjacent, so that they see the same machine load.
    with ProcessPoolExecutor(arguments.jobs) as executor:
        for trace in traces if "file" in arguments.workloads else ():
            files[trace.name] = [
                executor.submit(measure_file, trace, system, arguments.duration)
                for system in FILE_SYSTEMS
            ]
        for case in list_call_cases(traces):
            for system in systems:
                future = executor.submit(measure_call, case, system, arguments.duration)
                calls[get_case_name(case), system] = future
    errors: list[tuple[object, BaseException | None]]
    errors = [(key, future.exception()) for key, future in calls.items()]
    errors += [(name, future.exception()) for name, futures in files.items() for future in futures]
    failures = {key: error for key, error in errors if error}
    for key, error in failures.items():
        print(f"{key}: {error}", file=sys.stderr)
    if calls:
        header = ["Links", "System", "On time", "Best possible, in 110 / 94 ms"]
        header += ["Longest gap / best possible (ms)", "Late frames", "Bytes", "Emulator lag (ms)"]
        rows = [format_call_row(*key, calls[key].result()) for key in calls if key not in failures]
        print_table(header, rows)
    if files:
        header = ["Link", "Utilization, Roamlink", "TCP BBR", "Ratio", "Emulator lag (ms)"]
        rows = [
            format_file_row(name, *(future.result() for future in futures))
            for name, futures in files.items()
            if name not in failures
        ]
        print_table(header, rows)
    return 1 if failures else 0


if __name__ == "__main__":
    sys.exit(main())
