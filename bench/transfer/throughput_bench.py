"""Goodput, CPU time and memory of transfers between two Endpoints on loopback."""

import argparse
import filecmp
import os
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path

from lab import Process
from lab.loopback import LoopbackPool

BLOCK_SIZE = 1_000_000
FILES_PER_DIRECTORY = 500
TIMEOUT_S = 300


@dataclass(frozen=True)
class Workload:
    file_count: int
    size_bytes: int


WORKLOADS = {
    "1x5MB": Workload(1, 5_000_000),
    "1x2GB": Workload(1, 2_000_000_000),
    "100x5MB": Workload(100, 5_000_000),
    "5000x10kB": Workload(5000, 10_000),
}


def get_cpu_time_s(process: Process) -> float:
    times = process.get_system_process().cpu_times()
    return float(times.user + times.system)


def get_peak_memory_mb(process: Process) -> float:
    status = Path(f"/proc/{process.get_system_process().pid}/status").read_text()
    return int(status.split("VmHWM:")[1].split()[0]) * 1024 / 1e6


def create_source(directory: Path, workload: Workload) -> Path:
    source = directory / "source"
    for index in range(workload.file_count):
        path = source / f"day{index // FILES_PER_DIRECTORY}" / f"{index}.bin"
        path.parent.mkdir(parents=True, exist_ok=True)
        with path.open("wb") as file:
            for offset in range(0, workload.size_bytes, BLOCK_SIZE):
                file.write(os.urandom(min(BLOCK_SIZE, workload.size_bytes - offset)))
            os.fsync(file.fileno())
    return source


def check_copies(source: Path, copy: Path) -> None:
    for path in source.rglob("*.bin"):
        if not filecmp.cmp(path, copy / path.relative_to(source), shallow=False):
            raise RuntimeError(f"the received file differs from {path}")


def measure_transfer(directory: Path, source: Path, workload: Workload) -> list[str]:
    """Return the measured cells of one row of the table."""
    with LoopbackPool(directory) as pool:
        pool.start_servers()
        alice, bob = pool.add_device("alice"), pool.add_device("bob")
        endpoints = [alice.start_up(), bob.start_receiver()]
        cpu_times_s = [get_cpu_time_s(endpoint) for endpoint in endpoints]
        memory_mb = [get_peak_memory_mb(endpoint) for endpoint in endpoints]
        start_time = time.monotonic()
        process = alice.start_command("send", "bob", source)
        process.wait_for_success(TIMEOUT_S)
        duration_s = process.get_events("transfer_completed")[-1]["lab_time"] - start_time
        size_gbit = workload.file_count * workload.size_bytes * 8 / 1e9
        cells = [f"{size_gbit / duration_s:.2f}", f"{workload.file_count / duration_s:.1f}"]
        for endpoint, cpu_time_s, idle_mb in zip(endpoints, cpu_times_s, memory_mb, strict=True):
            cells.append(f"{size_gbit / max(get_cpu_time_s(endpoint) - cpu_time_s, 0.01):.2f}")
            cells.append(f"{get_peak_memory_mb(endpoint) - idle_mb:.1f}")
        check_copies(source, bob.receive_directory / source.name)
    return cells


def main() -> None:
    parser = argparse.ArgumentParser(
        prog="python3 -m bench.transfer.throughput_bench", description=__doc__
    )
    parser.add_argument("--workloads", nargs="+", choices=list(WORKLOADS), default=list(WORKLOADS))
    parser.add_argument("--runs", type=int, default=3, help="per workload (default: 3)")
    arguments = parser.parse_args()
    print(
        "| Files | Goodput (Gbit/s) | Files per second "
        "| Sender: Gbit per CPU second | Added peak memory (MB) "
        "| Receiver: Gbit per CPU second | Added peak memory (MB) |\n" + "|---" * 7 + "|"
    )
    for name in arguments.workloads:
        with tempfile.TemporaryDirectory() as source_directory:
            source = create_source(Path(source_directory), WORKLOADS[name])
            for _ in range(arguments.runs):
                with tempfile.TemporaryDirectory() as directory:
                    cells = measure_transfer(Path(directory), source, WORKLOADS[name])
                print(f"| {name} | {' | '.join(cells)} |", flush=True)


if __name__ == "__main__":
    main()
