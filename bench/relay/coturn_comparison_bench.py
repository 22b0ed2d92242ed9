"""Relayed voice packets per core, beside coturn, on loopback. Real sockets."""

import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from bench.run import BUILD_DIRECTORY, EXIT_SKIPPED
from lab.loopback import LoopbackPool, find_free_ports
from lab.process import wait_until
from lab.sandbox import find_program

ROUND_COUNT = 3
MIN_CORE_COUNT = 16
RATES = (50_000, 100_000, 200_000, 400_000)
"""Packets per second that are offered to one thread. The last overloads both relays."""
SCALING_THREAD_COUNT = 3
SCALING_RATE = 600_000


def start_roamlink(pool: LoopbackPool, thread_count: int) -> tuple[int, list[str]]:
    directory = pool.fleet_directory / "servers" / "server0"
    server = pool.start_process(
        find_program("roamlink-server"),
        f"--state-dir={directory}",
        f"--relay-threads={thread_count}",
        "--json",
    )
    host, port = server.wait_for_event("ready")["address"].split(":")
    options = [f"--relay={host}:{int(port) + 1}", f"--state-dir={directory}"]
    return server.get_system_process().pid, options


def start_coturn(pool: LoopbackPool) -> tuple[int, list[str]]:
    port = find_free_ports(2)
    flags = "-n --no-auth --no-tcp --no-tls --no-dtls --no-cli --allow-loopback-peers"
    server = pool.start_process(
        "turnserver",
        *flags.split(),
        "--relay-threads=1",
        "--listening-ip=127.0.0.1",
        "--relay-ip=127.0.0.1",
        f"--listening-port={port}",
        "--log-file=stdout",
        f"--pidfile={pool.directory / 'turnserver.pid'}",
        f"--userdb={pool.directory / 'turnserver.db'}",
    )
    wait_until(lambda: bool(server.get_system_process().connections("udp")), "coturn's socket")
    time.sleep(0.5)  # Its relay thread starts after the socket is bound.
    return server.get_system_process().pid, [f"--relay=127.0.0.1:{port}"]


def measure_relay(name: str, rate: int, thread_count: int = 1) -> dict[str, float]:
    with tempfile.TemporaryDirectory() as directory, LoopbackPool(Path(directory)) as pool:
        process_id, options = (
            start_coturn(pool) if name == "coturn" else start_roamlink(pool, thread_count)
        )
        command = [str(BUILD_DIRECTORY / "bench" / "relay" / "relay_load"), *options]
        command += [f"--relay-pid={process_id}", f"--rate={rate}", "--duration=2"]
        command += [f"--threads={max(2, rate // 100_000)}"]
        result: dict[str, float] = json.loads(subprocess.check_output(command))
    if result["misdelivered_count"] > 0:
        raise RuntimeError(f"{name} misdelivered {result['misdelivered_count']} packets")
    figures = "  ".join(f"{key}={value:,.1f}" for key, value in result.items())
    print(f"{name:8} threads={thread_count}  {figures}", flush=True)
    return result


def main() -> int:
    if len(os.sched_getaffinity(0)) < MIN_CORE_COUNT:
        print(f"The load generator needs a machine with {MIN_CORE_COUNT} cores.")
        return EXIT_SKIPPED
    for rate in RATES:
        ratios = [
            measure_relay("roamlink", rate)["delivered_per_cpu_s"]
            / measure_relay("coturn", rate)["delivered_per_cpu_s"]
            for _ in range(ROUND_COUNT)
        ]
        listed_ratios = ", ".join(f"{ratio:.2f}" for ratio in ratios)
        print(f"At {rate:,} packets/s, packets per CPU second over coturn's: {listed_ratios}\n")
    for _ in range(ROUND_COUNT):
        measure_relay("roamlink", SCALING_RATE, SCALING_THREAD_COUNT)
    return 0


if __name__ == "__main__":
    sys.exit(main())
