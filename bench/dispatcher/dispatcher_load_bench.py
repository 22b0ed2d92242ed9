"""Measures a dispatcher with thousands of calls on one core, through a move and an outage.

The dispatcher is an Endpoint, and three servers and all phones run on real UDP sockets in a network
namespace. The phones are 25 ms away, and a few of them talk with the dispatcher all the time.
"""

import argparse
import os
import resource
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from itertools import pairwise
from pathlib import Path

from bench.run import BUILD_DIRECTORY, EXIT_SKIPPED
from lab.loopback import LocalProcess, LoopbackPool
from lab.process import Event
from lab.sandbox import find_program

PROGRAM_DIRECTORY = BUILD_DIRECTORY / "bench" / "dispatcher"
MIN_CORE_COUNT = 4
PHONES_PER_PROCESS = 3400
SETUP_TIMEOUT_S = 120
SETTLING_S = 15
OUTAGE_S = 5
TARGET_GAP_MS = 300
OUTAGE_RULES = """table ip outage { chain input {
    type filter hook input priority 0; ip saddr 127.2.0.0/16 drop; ip daddr 127.2.0.0/16 drop; }; }
"""


def request_reports(processes: list[LocalProcess]) -> list[Event]:
    request_time = time.monotonic()
    for process in processes:
        process.write_stdin(b"report\n")
    return [
        process.wait_for_event("report", since=request_time, timeout_s=SETUP_TIMEOUT_S)
        for process in processes
    ]


def start_processes(pool: LoopbackPool, arguments: argparse.Namespace) -> list[LocalProcess]:
    """Return the dispatcher, the talking phones and the silent ones, once all calls are open."""
    dispatcher_core, *other_cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, other_cores)
    fleet_option = f"--fleet-dir={pool.fleet_directory}"
    names = [f"phone{index}" for index in range(arguments.call_count)]
    enrollment = pool.start_process(
        find_program("roamlink"), "fleet", "enroll", fleet_option, *names
    )
    enrollment.wait_for_success(SETUP_TIMEOUT_S)
    state_directory = pool.add_device("dispatcher").state_directory
    pool.start_servers()
    processes = [
        pool.start_process(
            *("taskset", "-c", dispatcher_core, PROGRAM_DIRECTORY / "dispatcher_endpoint"),
            f"--state-dir={state_directory}",
            f"--link-count={arguments.link_count}",
        )
    ]
    # The talking phones have their own process, so that the silent ones cannot delay them.
    bounds = [0, *range(arguments.talker_count, len(names), PHONES_PER_PROCESS), len(names)]
    for first, end in pairwise(bounds):
        options = [f"--first-index={first}", f"--count={end - first}"]
        options += ["--talk"] if first == 0 else []
        processes.append(
            pool.start_process(PROGRAM_DIRECTORY / "dispatcher_phones", fleet_option, *options)
        )
    deadline = time.monotonic() + SETUP_TIMEOUT_S
    while sum(each["connected_count"] for each in request_reports(processes[1:])) < len(names):
        if time.monotonic() > deadline:
            sys.exit(f"not all of {len(names)} calls connected within {SETUP_TIMEOUT_S} s")
        time.sleep(1)
    return processes


def drop_dispatcher_packets() -> float:
    """Return for how long they were dropped, in ms."""
    subprocess.run(["nft", OUTAGE_RULES], check=True)
    start_time = time.monotonic()
    time.sleep(OUTAGE_S)
    subprocess.run(["nft", "delete table ip outage"], check=True)
    return 1000 * (time.monotonic() - start_time)


def measure_fault(
    name: str, processes: list[LocalProcess], inject_fault: Callable[[], float | None]
) -> None:
    """Print one row. `inject_fault` returns the milliseconds in which no path existed, if any."""
    dispatcher = processes[0].get_system_process()
    request_reports(processes)
    dispatcher.cpu_percent()
    outage_ms = inject_fault() or 0
    time.sleep(SETTLING_S)
    reports = request_reports(processes)
    if reports[0]["stream_count"] == 0 or reports[0]["stream_count"] != reports[1]["stream_count"]:
        sys.exit(f"a talking call has never delivered a frame: {reports[:2]}")
    gap_ms = max(each["max_gap_ms"] for each in reports) - outage_ms
    closed_count = max(
        reports[0]["closed_count"], sum(each["closed_count"] for each in reports[1:])
    )
    verdict = "met" if gap_ms <= TARGET_GAP_MS and closed_count == 0 else "MISSED"
    print(
        f"{name:<12}{gap_ms:>8.0f}{closed_count:>14}{dispatcher.cpu_percent() / 100:>7.2f}"
        f"{reports[1]['max_lag_ms']:>18.0f}  {verdict}"
    )


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--call-count", type=int, default=10_000)
    parser.add_argument("--talker-count", type=int, default=10)
    parser.add_argument("--link-count", type=int, default=2)
    arguments = parser.parse_args()
    if not 0 < arguments.talker_count <= arguments.call_count:
        parser.error("--talker-count must be from 1 to --call-count")
    if os.geteuid() != 0 or len(os.sched_getaffinity(0)) < MIN_CORE_COUNT:
        print(f"This benchmark needs root and {MIN_CORE_COUNT} cores.")
        return EXIT_SKIPPED
    if os.environ.get("ROAMLINK_BENCH_HAS_NAMESPACE") is None:
        environment = os.environ | {"ROAMLINK_BENCH_HAS_NAMESPACE": "1"}
        return subprocess.run(
            ["unshare", "--net", *sys.orig_argv], env=environment, check=False
        ).returncode
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    print(
        f"{arguments.call_count} calls, {arguments.talker_count} talking, "
        f"{arguments.link_count} links. Target: no call closes, and the longest gap is at most "
        f"{TARGET_GAP_MS} ms beyond the outage.\n"
        "Fault        Gap, ms  Calls closed  Cores  Phones' lag, ms"
    )
    with tempfile.TemporaryDirectory() as directory, LoopbackPool(Path(directory)) as pool:
        processes = start_processes(pool, arguments)
        measure_fault("None", processes, lambda: None)
        measure_fault("Move", processes, lambda: processes[0].write_stdin(b"move\n"))
        measure_fault(f"{OUTAGE_S} s outage", processes, drop_dispatcher_packets)
    return 0


if __name__ == "__main__":
    sys.exit(main())
