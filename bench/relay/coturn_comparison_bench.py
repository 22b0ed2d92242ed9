"""Relayed voice packets per core, beside coturn, between two network namespaces. Real sockets.

Each end of the veth pair receives in kernel threads of its own, as with a network card. A relay is
charged its process and the threads of its end, and not the delivery at the other end. Together,
those are pinned to one core per relay thread.
"""

import argparse
import contextlib
import os
import sys
import tempfile
import time
from collections.abc import Sequence
from pathlib import Path

import psutil

from bench.run import BUILD_DIRECTORY, EXIT_SKIPPED
from lab import Lab
from lab.node import Node
from lab.process import Process, wait_until
from lab.sandbox import find_program

MIN_CORE_COUNT = 16
RELAY_IP = "10.0.0.1"
BASE_PORT = 7400
RELAY_PORT = BASE_PORT + 1
RELAY_DEVICE = f"relay{os.getpid()}"
"""Unique, because kernel threads of all namespaces are found by the name of their device."""
DURATION_S = 3
GENERATOR_THREAD_RATE = 100_000
CALL_PACKET_RATE = 50
FLOW_PACKET_RATES = {"socket": 50_000, "xdp": 100_000}
"""Packets per second that are offered to one thread with the reports of calls."""
RELAYS = ("coturn", "socket", "xdp")
RATES = (50_000, 100_000, 200_000, 300_000)
"""Packets per second that are offered to one thread."""
SCALING_THREAD_COUNTS = (1, 2, 4)
SCALING_RATES = {"socket": 100_000, "xdp": 200_000}
"""Packets per second and thread."""


def connect_nodes(relay: Node, generator: Node, queue_count: int) -> None:
    queues = f"numrxqueues {queue_count} numtxqueues {queue_count}"
    relay.run_script(
        f"ip link add {RELAY_DEVICE} {queues} type veth peer name eth0 {queues}"
        f" netns {generator.name}"
    )
    for node, device, address in ((relay, RELAY_DEVICE, RELAY_IP), (generator, "eth0", "10.0.0.2")):
        # veth receives through NAPI only with GRO on and the peer's TSO off. The timeout moderates
        # wake-ups as a card moderates interrupts.
        node.run_script(f"""
            ethtool -K {device} gro on tso off
            ip address add {address}/24 dev {device}
            ip link set {device} up
            unshare --mount sh -ec 'mount -t sysfs sysfs /sys; cd /sys/class/net/{device}
                echo 250000 > gro_flush_timeout; echo 1 > napi_defer_hard_irqs; echo 1 > threaded'
        """)


def start_roamlink(
    node: Node, directory: Path, options: Sequence[str]
) -> tuple[Process, list[str]]:
    server_option = f"--server=relay={RELAY_IP}:{BASE_PORT}"
    fleet_option = f"--fleet-dir={directory / 'fleet'}"
    node.run_process(find_program("roamlink"), "fleet", "init", fleet_option, server_option)
    state_option = f"--state-dir={directory / 'fleet' / 'servers' / 'relay'}"
    server = node.start_process(find_program("roamlink-server"), state_option, "--json", *options)
    server.wait_for_event("ready")
    return server, [state_option]


def start_coturn(node: Node, directory: Path, options: Sequence[str]) -> tuple[Process, list[str]]:
    server = node.start_process(
        "turnserver",
        *["-n", "--no-auth", "--no-tcp", "--no-tls", "--no-dtls", "--no-cli"],
        f"--listening-ip={RELAY_IP}",
        f"--relay-ip={RELAY_IP}",
        f"--listening-port={RELAY_PORT}",
        "--log-file=stdout",
        f"--pidfile={directory / 'turnserver.pid'}",
        f"--userdb={directory / 'turnserver.db'}",
        *options,
    )
    wait_until(lambda: node.is_udp_port_bound(RELAY_PORT), "coturn's socket")
    time.sleep(0.5)  # Its relay thread starts after the socket is bound.
    return server, []


def list_receive_threads() -> list[psutil.Process]:
    prefix = f"napi/{RELAY_DEVICE}-"
    threads = []
    for process in psutil.process_iter():
        with contextlib.suppress(psutil.NoSuchProcess):
            if process.name().startswith(prefix):
                threads.append(process)
    if not threads:
        raise RuntimeError("the kernel's NAPI threads are not visible; run outside a container")
    return threads


def pin_processes(processes: Sequence[psutil.Process], cores: Sequence[int]) -> None:
    for process in processes:
        for thread in process.threads():
            os.sched_setaffinity(thread.id, cores)


def read_cpu_seconds(processes: Sequence[psutil.Process]) -> float:
    return float(sum(sum(process.cpu_times()[:2]) for process in processes))


def measure_relay(
    name: str, rate: int, thread_count: int = 1, *, uses_flow_packets: bool = False
) -> float:
    """Print the figures of one run, and return the delivered packets per CPU second."""
    with tempfile.TemporaryDirectory() as directory, Lab(Path(directory)) as lab:
        relay, generator = Node(lab.sandbox, "relay"), Node(lab.sandbox, "generator")
        connect_nodes(relay, generator, thread_count)
        options = [f"--relay-threads={thread_count}"]
        if name == "xdp":
            options.append(f"--relay-xdp={RELAY_DEVICE}")
        start_server = start_coturn if name == "coturn" else start_roamlink
        server, load_options = start_server(relay, Path(directory), options)
        if uses_flow_packets:
            load_options += ["--flow-packets", f"--flows={rate // CALL_PACKET_RATE}"]
        processes = [server.get_system_process(), *list_receive_threads()]
        cores = sorted(os.sched_getaffinity(0))
        pin_processes(processes, cores[-thread_count:])
        load = generator.start_process(
            *["taskset", "--cpu-list", ",".join(map(str, cores[:-thread_count]))],
            BUILD_DIRECTORY / "bench" / "relay" / "relay_load",
            f"--relay={RELAY_IP}:{RELAY_PORT}",
            f"--rate={rate}",
            f"--duration={DURATION_S}",
            f"--threads={max(2, rate // GENERATOR_THREAD_RATE)}",
            *load_options,
        )
        load.wait_for_event("started", timeout_s=60)
        start_cpu_s = read_cpu_seconds(processes)
        result = load.wait_for_event("summary")
        core_count = (read_cpu_seconds(processes) - start_cpu_s) / DURATION_S
    if result["misdelivered_count"] > 0:
        raise RuntimeError(f"{name} misdelivered {result['misdelivered_count']} packets")
    rate_per_core: float = result["delivered_per_s"] / core_count
    print(
        f"{name:6} flow_packets={uses_flow_packets:d} threads={thread_count}"
        f" offered={result['offered_per_s'] / 1000:.0f}k"
        f" delivered={result['delivered_per_s'] / 1000:.0f}k"
        f" within_30_ms={result['useful_per_s'] / 1000:.0f}k cores={core_count:.2f}"
        f" per_core={rate_per_core / 1000:.0f}k"
        f" delay_ms={result['delay_p50_ms']:.1f}/{result['delay_p99_ms']:.1f}",
        flush=True,
    )
    return rate_per_core


def main() -> int:
    parser = argparse.ArgumentParser(
        prog="python3 -m bench.relay.coturn_comparison_bench", description=__doc__
    )
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--rates", type=int, nargs="*", default=RATES)
    parser.add_argument("--scaling-threads", type=int, nargs="*", default=SCALING_THREAD_COUNTS)
    arguments = parser.parse_args()
    if os.geteuid() != 0 or len(os.sched_getaffinity(0)) < MIN_CORE_COUNT:
        print(f"XDP needs root, and the load generator {MIN_CORE_COUNT} cores.")
        return EXIT_SKIPPED
    for rate in arguments.rates:
        for _ in range(arguments.rounds):
            coturn, socket, xdp = (measure_relay(name, rate) for name in RELAYS)
            print(f"  over coturn: socket {socket / coturn:.2f}, xdp {xdp / coturn:.2f}")
    for _ in range(arguments.rounds):
        for name, rate in FLOW_PACKET_RATES.items():
            measure_relay(name, rate, uses_flow_packets=True)
    for thread_count in arguments.scaling_threads:
        for _ in range(arguments.rounds):
            for name, rate in SCALING_RATES.items():
                measure_relay(name, rate * thread_count, thread_count)
    return 0


if __name__ == "__main__":
    sys.exit(main())
