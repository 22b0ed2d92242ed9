"""Goodput, CPU time and memory of one transfer between two Endpoints on loopback."""

import argparse
import filecmp
import os
import tempfile
import time
from pathlib import Path

from lab import Process
from lab.loopback import LoopbackPool

BLOCK_SIZE = 1_000_000
TIMEOUT_S = 300


def get_cpu_time_s(process: Process) -> float:
    times = process.get_system_process().cpu_times()
    return float(times.user + times.system)


def get_peak_memory_mb(process: Process) -> float:
    status = Path(f"/proc/{process.get_system_process().pid}/status").read_text()
    return int(status.split("VmHWM:")[1].split()[0]) * 1024 / 1e6


def measure_transfer(directory: Path, source: Path) -> str:
    """Return one row of the table."""
    with LoopbackPool(directory) as pool:
        pool.start_servers()
        alice, bob = pool.add_device("alice"), pool.add_device("bob")
        endpoints = [alice.start_up(), bob.start_receiver()]
        cpu_times_s = [get_cpu_time_s(endpoint) for endpoint in endpoints]
        memory_mb = [get_peak_memory_mb(endpoint) for endpoint in endpoints]
        start_time = time.monotonic()
        process = alice.start_command("send", "bob", source)
        end_time = process.wait_for_event("transfer_completed", timeout_s=TIMEOUT_S)["lab_time"]
        size_gbit = source.stat().st_size * 8 / 1e9
        cells = [f"{source.stat().st_size / 1e6:.0f}", f"{size_gbit / (end_time - start_time):.2f}"]
        for endpoint, cpu_time_s, idle_mb in zip(endpoints, cpu_times_s, memory_mb, strict=True):
            cells.append(f"{size_gbit / max(get_cpu_time_s(endpoint) - cpu_time_s, 0.01):.2f}")
            cells.append(f"{get_peak_memory_mb(endpoint) - idle_mb:.1f}")
        if not filecmp.cmp(source, bob.receive_directory / source.name, shallow=False):
            raise RuntimeError(f"the received file differs from {source}")
    return f"| {' | '.join(cells)} |"


def main() -> None:
    parser = argparse.ArgumentParser(
        prog="python3 -m bench.transfer.throughput_bench", description=__doc__
    )
    parser.add_argument("--sizes-mb", type=int, nargs="+", default=[5, 2000])
    parser.add_argument("--runs", type=int, default=3, help="per size (default: 3)")
    arguments = parser.parse_args()
    print(
        "| Size (MB) | Goodput (Gbit/s) | Sender: Gbit per CPU second | Added peak memory (MB) "
        "| Receiver: Gbit per CPU second | Added peak memory (MB) |\n" + "|---" * 6 + "|"
    )
    for size_mb in arguments.sizes_mb:
        with tempfile.NamedTemporaryFile() as source:
            for _ in range(size_mb):
                source.write(os.urandom(BLOCK_SIZE))
            source.flush()
            os.fsync(source.fileno())
            for _ in range(arguments.runs):
                with tempfile.TemporaryDirectory() as directory:
                    print(measure_transfer(Path(directory), Path(source.name)), flush=True)


if __name__ == "__main__":
    main()
