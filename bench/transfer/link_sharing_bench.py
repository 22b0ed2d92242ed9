"""File goodput and voice delay on shared lab links, for Roamlink and for MPTCP with BBR."""

import argparse
import functools
import itertools
import os
import random
import statistics
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, replace
from pathlib import Path

from lab import LTE, WIFI, Fleet, Host, Lab, LinkProfile, Process, Stream, VoiceProbe

MPTCP_PEER = Path(__file__).with_name("mptcp_peer.py")
VOICE_PORT = 5004
VOICE_MBIT_S = 136 * 8 * 50 / 1e6
MAX_DURATION_S = 75
"""A slower upload is measured up to this time."""


@dataclass(frozen=True)
class Case:
    wifi: LinkProfile
    lte: LinkProfile | None
    size_bytes: int = 50_000_000
    wifi_after_change: LinkProfile | None = None
    fails_wifi: bool = False
    change_delay_s: float = 6
    has_cubic_flow: bool = False
    """An endless TCP upload shares the sender's Wi-Fi."""
    is_in_crew: bool = False
    """The sender has a second, silent call."""
    sender_count: int = 1
    """More than one: the senders and a caller share an uplink with the profile `wifi`."""
    has_mobile_receiver: bool = False
    """The receiver has the sender's links, instead of a wired one."""


def create_lossy_case(loss_ratio: float, *, has_mobile_receiver: bool = False) -> Case:
    wifi, lte = (replace(link, loss_ratio=loss_ratio) for link in (WIFI, LTE))
    return Case(wifi, lte, has_mobile_receiver=has_mobile_receiver)


CASES = {
    "clean": create_lossy_case(0),
    "loss-1": create_lossy_case(0.01),
    "loss-5": create_lossy_case(0.05),
    "loss-1-phone-to-phone": create_lossy_case(0.005, has_mobile_receiver=True),
    "one-megabit": Case(replace(LTE, rate_mbit_s=1, loss_ratio=0.01), None, 3_000_000),
    "rate-drop": Case(WIFI, None, 18_000_000, wifi_after_change=replace(WIFI, rate_mbit_s=2)),
    "wifi-failure": Case(WIFI, LTE, 30_000_000, fails_wifi=True),
    "crew-wifi-failure": Case(
        replace(WIFI, delay_ms=20, rate_mbit_s=2),
        replace(LTE, rate_mbit_s=1),
        4_000_000,
        fails_wifi=True,
        change_delay_s=12,
        is_in_crew=True,
    ),
    "beside-cubic": Case(replace(LTE, delay_ms=20), None, has_cubic_flow=True),
    "satellite": Case(replace(LTE, delay_ms=300, loss_ratio=0.005), None),
    "ten-phones": Case(replace(LTE, rate_mbit_s=5), None, 2_000_000, sender_count=10),
}


@dataclass(frozen=True)
class Upload:
    sender: Host
    processes: list[Process]
    """Each prints `progress` and `transfer_completed`."""
    voice: Stream
    start_time: float


@dataclass(frozen=True)
class Measurement:
    utilization: float
    on_time_ratio: float
    added_delay_ms: float
    """The voice delay's 99th percentile above its minimum."""
    stall_ms: float
    """The longest time between two progress events of one transfer."""


def add_links(lab: Lab, case: Case, host: Host, *, is_mobile: bool) -> None:
    if not is_mobile:
        host.add_link("eth0", lab.internet)
        return
    host.add_link("wlan0", lab.add_wifi(profile=case.wifi))
    if case.lte:
        host.add_link("lte0", lab.add_lte(profile=case.lte))


def add_senders(lab: Lab, case: Case, create_host: Callable[[str], Host]) -> list[Host]:
    """Return the senders, followed by the caller if it is another host."""
    if case.sender_count == 1:
        hosts = [create_host("alice")]
        add_links(lab, case, hosts[0], is_mobile=True)
        return hosts
    network = lab.add_wifi(profile=LinkProfile(delay_ms=2))
    network.set_backhaul_profile(case.wifi)
    hosts = [create_host(f"phone{index}") for index in range(case.sender_count + 1)]
    for host in hosts:
        host.add_link("wlan0", network)
    return hosts


def start_roamlink_upload(controller: str, lab: Lab, case: Case, source: Path) -> Upload:
    fleet = Fleet(lab)
    fleet.start_servers()
    phones = {"bob": fleet.add_phone("bob", start=False)}
    add_links(lab, case, phones["bob"], is_mobile=case.has_mobile_receiver)
    hosts = add_senders(
        lab, case, lambda name: phones.setdefault(name, fleet.add_phone(name, start=False))
    )
    for phone in phones.values():
        phone.start(f"--file-congestion-control={controller}")
    if case.is_in_crew:
        carol = fleet.add_phone("carol", lte=lab.add_lte())
        phones[hosts[0].name].start_call(carol, is_talking=False)
    call = phones[hosts[-1].name].start_call(phones["bob"])
    time.sleep(2)
    start_time = time.monotonic()
    processes = [
        phones[host.name].start_transfer(phones["bob"], source)
        for host in hosts[: case.sender_count]
    ]
    return Upload(hosts[0], processes, call.forward, start_time)


def start_mptcp_upload(lab: Lab, case: Case, source: Path) -> Upload:
    server = lab.add_host("server", wired=lab.internet)
    server.run_script("ip mptcp limits set subflows 2")
    (phone,) = add_senders(lab, case, lab.add_host)
    if case.lte:
        phone.run_script(f"""
            ip route add default dev lte0 table {phone.lte.route_metric}
            ip rule add from {phone.lte.ipv4} table {phone.lte.route_metric}
            ip mptcp limits set subflows 2
            ip mptcp endpoint add {phone.lte.ipv4} dev lte0 subflow
        """)
    # The voice is plain UDP over the default route, which is Wi-Fi.
    voice = Stream(
        VoiceProbe(phone, VOICE_PORT, VOICE_PORT, target_address=server.wired.ipv4),
        VoiceProbe(server, VOICE_PORT, VOICE_PORT),
    )
    receiver = server.start_process(sys.executable, MPTCP_PEER)
    receiver.wait_for_event("ready")
    voice.sender.start_talking()
    voice.wait_for_audio()
    start_time = time.monotonic()
    phone.start_process(sys.executable, MPTCP_PEER, "--send", server.wired.ipv4, source)
    return Upload(phone, [receiver], voice, start_time)


def start_cubic_flow(lab: Lab, sender: Host, source: Path) -> None:
    server = lab.add_host("tcp-server", wired=lab.internet)
    server.start_process(sys.executable, MPTCP_PEER, "--cubic").wait_for_event("ready")
    with source.open("wb") as file:
        file.truncate(1 << 40)
    sender.start_process(sys.executable, MPTCP_PEER, "--cubic", "--send", server.wired.ipv4, source)


SYSTEMS: dict[str, Callable[[Lab, Case, Path], Upload]] = {
    "delay-target": functools.partial(start_roamlink_upload, "delay-target"),
    "delivery-rate": functools.partial(start_roamlink_upload, "delivery-rate"),
    "mptcp-bbr": start_mptcp_upload,
}


def compute_capacity_mbit(case: Case, duration_s: float) -> float:
    """Return what the links can carry beside one voice stream."""
    rate = case.wifi.rate_mbit_s + (case.lte.rate_mbit_s if case.lte else 0) - VOICE_MBIT_S
    lost_rate = case.wifi.rate_mbit_s if case.fails_wifi else 0
    if case.wifi_after_change:
        lost_rate = case.wifi.rate_mbit_s - case.wifi_after_change.rate_mbit_s
    return rate * duration_s - lost_rate * max(duration_s - case.change_delay_s, 0)


def wait_for_upload(upload: Upload) -> float:
    """Return when the last transfer completed, or when the measurement ended."""
    while time.monotonic() < upload.start_time + MAX_DURATION_S:
        completions = [process.get_events("transfer_completed") for process in upload.processes]
        if all(completions):
            return float(max(events[0]["lab_time"] for events in completions))
        time.sleep(0.1)
    return time.monotonic()


def measure_case(name: str, system: str, seed: int) -> Measurement:
    case = CASES[name]
    with tempfile.TemporaryDirectory() as directory, Lab(Path(directory), seed=seed) as lab:
        source = Path(directory) / "source.bin"
        source.write_bytes(random.Random(seed).randbytes(case.size_bytes))
        upload = SYSTEMS[system](lab, case, source)
        if case.has_cubic_flow:
            start_cubic_flow(lab, upload.sender, Path(directory) / "sparse.bin")
        time.sleep(max(upload.start_time + case.change_delay_s - time.monotonic(), 0))
        if case.wifi_after_change:
            upload.sender.wifi.set_profile(case.wifi_after_change)
        if case.fails_wifi:
            upload.sender.wifi.fail()
        end_time = wait_for_upload(upload)
        progress_events = [process.get_events("progress") for process in upload.processes]
        report = upload.voice.get_report(upload.start_time + 0.1, end_time - 0.5)
        received_paths = list((Path(directory) / "received" / "bob").glob("source*"))
        if any(path.read_bytes() != source.read_bytes() for path in received_paths):
            raise RuntimeError(f"a received file differs from its source in case {name}")
    delays_ms = report.delays_ms or [0, 0]
    stalls_s = [
        later["lab_time"] - earlier["lab_time"]
        for events in progress_events
        for earlier, later in itertools.pairwise(events)
    ]
    size_mbit = sum(events[-1]["acknowledged_bytes"] for events in progress_events) * 8 / 1e6
    return Measurement(
        utilization=size_mbit / compute_capacity_mbit(case, end_time - upload.start_time),
        on_time_ratio=report.on_time_ratio,
        added_delay_ms=statistics.quantiles(delays_ms, n=100)[-1] - min(delays_ms),
        stall_ms=max(stalls_s) * 1000,
    )


def format_row(name: str, system: str, runs: list[Measurement]) -> str:
    utilizations = [run.utilization for run in runs]
    return (
        f"| {name} | {system} | {statistics.median(utilizations):.2f} / {min(utilizations):.2f} "
        f"| {min(run.on_time_ratio for run in runs):.3f} "
        f"| {max(run.added_delay_ms for run in runs):.0f} "
        f"| {max(run.stall_ms for run in runs):.0f} |"
    )


def is_supported(name: str, system: str) -> bool:
    """Return False for the topologies that the MPTCP peer does not cover."""
    case = CASES[name]
    return system != "mptcp-bbr" or (case.sender_count == 1 and not case.has_mobile_receiver)


def main() -> None:
    parser = argparse.ArgumentParser(
        prog="python3 -m bench.transfer.link_sharing_bench", description=__doc__
    )
    parser.add_argument("--cases", nargs="+", choices=list(CASES), default=list(CASES))
    parser.add_argument("--systems", nargs="+", choices=list(SYSTEMS), default=list(SYSTEMS))
    parser.add_argument("--runs", type=int, default=3, help="per case (default: 3)")
    job_count = (len(os.sched_getaffinity(0)) + 3) // 4
    parser.add_argument("--jobs", type=int, default=job_count, help="labs that run in parallel")
    arguments = parser.parse_args()
    rows = [
        row for row in itertools.product(arguments.cases, arguments.systems) if is_supported(*row)
    ]
    seeds = range(1, arguments.runs + 1)
    print(
        "| Case | System | Utilization, median / worst | Voice on time, worst "
        "| Added voice delay, worst p99 (ms) | Longest stall (ms) |\n" + "|---" * 6 + "|"
    )
    with ProcessPoolExecutor(arguments.jobs) as executor:
        # Systems alternate within each seed, so that both see the same machine load.
        runs = {
            (name, system, seed): executor.submit(measure_case, name, system, seed)
            for seed in seeds
            for name, system in rows
        }
        for name, system in rows:
            measurements = [runs[name, system, seed].result() for seed in seeds]
            print(format_row(name, system, measurements), flush=True)


if __name__ == "__main__":
    main()
