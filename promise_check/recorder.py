"""Runs the workload and the faults in a lab, and returns the history."""

import random
import re
import threading
import time
from collections.abc import Iterable
from concurrent.futures import FIRST_EXCEPTION, Future, ThreadPoolExecutor, wait
from pathlib import Path

from lab import Lab
from promise_check.deployment import UNLEASED_PORT, Deployment
from promise_check.faults import FaultGroup, FaultInjector
from promise_check.history import History, StrayPacket
from promise_check.stall_monitor import SAMPLE_INTERVAL_S
from promise_check.workload import Task, Workload

WARM_UP_S = 3
COOL_DOWN_S = 6
"""Calls and lookups continue after the last fault, so that their recovery is checked."""
MAX_THREAD_COUNT = 64
MEDIA_HEADER_BITS = 0xC0
"""In the first byte of a media packet; see docs/formats/packet-protection.md."""
PLAINTEXT_PATTERN = re.compile(rb"\x80\x6f.{10}\x00{68}", re.DOTALL)
"""A voice probe's frame: an RTP header and a payload of zeros."""


def record_history(
    output_directory: Path,
    seed: int,
    duration_s: float,
    mean_fault_interval_s: float,
    fault_groups: Iterable[FaultGroup] = FaultGroup,
) -> History:
    history = History(seed)
    stop_faults, stop_clients = threading.Event(), threading.Event()
    with ThreadPoolExecutor(MAX_THREAD_COUNT) as executor, Lab(output_directory, seed=seed) as lab:
        deployment = Deployment(lab, history)
        injector = FaultInjector(deployment, stop_faults, mean_fault_interval_s)
        injector.back_up_disks()
        workload = Workload(deployment, stop_clients)

        def sample_stalls(_: random.Random) -> None:
            while not stop_clients.wait(SAMPLE_INTERVAL_S):
                deployment.stall_monitor.take_sample()

        def start_tasks(label: str, tasks: list[Task]) -> list[Future[None]]:
            return [
                executor.submit(task, random.Random(f"{seed}/{label}/{index}"))
                for index, task in enumerate(tasks)
            ]

        history.start_time = time.monotonic()
        try:
            clients = start_tasks("client", [*workload.tasks, sample_stalls])
            time.sleep(WARM_UP_S)
            faults = start_tasks("fault", [injector.tasks[group] for group in fault_groups])
            wait(clients + faults, duration_s, FIRST_EXCEPTION)
            stop_faults.set()
            for future in faults:
                future.result()
            time.sleep(COOL_DOWN_S)
        finally:
            history.end_time = time.monotonic()
            stop_faults.set()
            stop_clients.set()
        for future in clients:
            future.result()
        workload.collect_results()
        _collect_stray_packets(deployment)
        for device in [*deployment.fleet.servers, *deployment.phones, deployment.roamer]:
            deployment.record_exit(device)
    return history


def _collect_stray_packets(deployment: Deployment) -> None:
    history = deployment.history
    for packet in deployment.bystander.wired.read_capture():
        address, port = packet.destination
        if packet.is_sent or not port or not packet.payload:
            continue
        has_plaintext = bool(PLAINTEXT_PATTERN.search(packet.payload))
        if has_plaintext or packet.payload[0] & MEDIA_HEADER_BITS == MEDIA_HEADER_BITS:
            history.stray_packets.append(
                StrayPacket(
                    packet.time, packet.source[0], address, packet.payload[1:5], has_plaintext
                )
            )
        elif port == UNLEASED_PORT:
            history.unleased_control_packet_count += 1
