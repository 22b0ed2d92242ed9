"""A call and a file on recorded links in the simulator, as in bench/lab/trace_bench.py."""

import argparse
import json
import os
import sys
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from bench.link_traces import (
    OUTPUT_DIRECTORY,
    PEER_DELAY_MS,
    QUEUE_MS,
    WARMUP_S,
    TracedLink,
    compute_call_bound,
    get_case_name,
    list_call_cases,
    parse_arguments,
    print_table,
)
from bench.sim.simulator_runs import Summary, run_simulator
from lab.stream_report import FRAME_INTERVAL_MS

WORKLOADS = ("call", "file", "both")


def write_scenario(links: Sequence[TracedLink], workload: str, duration_s: int) -> Path:
    """Alice has the traced links, and Bob clean Wi-Fi and LTE that limit no file."""
    names = [f"trace{index}" for index in range(len(links))]
    lines = [
        f"duration_s = {WARMUP_S + duration_s + 1}",
        f"measurement = {{ steady_start_s = {WARMUP_S}, fault_s = {WARMUP_S}, "
        f"window_s = {duration_s} }}",
        "voice.talk_share = 1",
        f"populations.alice.links = {names}",
        "populations.bob.links = ['wifi', 'lte']",
    ]
    if workload != "file":
        lines.append("calls.pair = { from = 'alice', to = 'bob', start_s = 1 }")
    if workload != "call":
        end_ms = (WARMUP_S + duration_s) * 1000
        size_mb = sum(link.uplink.get_capacity_bits(0, end_ms) for link in links) / 8e6
        lines.append(
            "transfers.file = "
            f"{{ from = 'alice', to = 'bob', size_mb = {size_mb}, start_s = {WARMUP_S} }}"
        )

    def add_link(name: str, kind: str, delay_ms: int, **keys: object) -> None:
        keys |= {"kind": kind, "delay_ms": delay_ms, "nat.port_restricted": 1}
        lines.append(f"\n[links.{name}]")
        lines.extend(f"{key} = {json.dumps(keys[key], ensure_ascii=False)}" for key in keys)

    add_link("wifi", "wifi", PEER_DELAY_MS)
    add_link("lte", "cellular", 25)
    for name, kind, link in zip(names, ("wifi", "cellular"), links, strict=False):
        add_link(
            name,
            kind,
            link.base_delay_ms,
            queue_ms=QUEUE_MS,
            uplink_trace=link.uplink.path.name,
            downlink_trace=link.downlink.path.name,
            delay_trace=link.delay_path.name,
        )
    path = OUTPUT_DIRECTORY / f"{get_case_name(links)}.{workload}.toml"
    path.write_text("\n".join(lines) + "\n")
    return path


def format_row(
    links: Sequence[TracedLink], workload: str, summary: Summary, duration_s: int
) -> list[str]:
    call_cells = [""] * 4
    if workload != "file":
        times_ms = range(WARMUP_S * 1000, (WARMUP_S + duration_s) * 1000, FRAME_INTERVAL_MS)
        bound = compute_call_bound(links, times_ms, times_ms)
        call_cells = [
            f"{summary['on_time_ratio']:.4f}",
            f"{bound.on_time_ratio:.4f} / {bound.usable_on_time_ratio:.4f}",
            f"{summary['audio_gap_not_hit_ms']['max']:.0f} / {bound.gap_ms}",
            f"{summary['air_byte_ratio']:.2f}",
        ]
    utilization = "" if workload == "call" else f"{summary['file_link_utilization']:.2f}"
    violations = ", ".join(f"{n} {check}" for check, n in summary["violations_by_check"].items())
    return [get_case_name(links), workload, *call_cells, utilization, violations]


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m bench.sim.trace_bench", description=__doc__)
    parser.add_argument("--runs", type=int, default=1, help="seeds that each case pools")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument(
        "--set", action="append", default=[], metavar="KEY=VALUE", help="as in roamlink-sim run"
    )
    arguments, traces = parse_arguments(parser, WORKLOADS)
    if arguments.jobs < 1:
        parser.error("--jobs must be at least 1")
    options = [f"--runs={arguments.runs}", f"--seed={arguments.seed}", "--threads=1"]
    options += [f"--set={override}" for override in arguments.set]

    def measure_case(links: Sequence[TracedLink], workload: str) -> list[str]:
        path = write_scenario(links, workload, arguments.duration)
        summary = run_simulator(str(path.with_suffix("")), *options)
        return format_row(links, workload, summary, arguments.duration)

    with ThreadPoolExecutor(arguments.jobs) as executor:
        futures = [
            executor.submit(measure_case, links, workload)
            for workload in arguments.workloads
            for links in list_call_cases(traces)
            if workload == "call" or len(links) == 1
        ]
    header = ["Links", "Workload", "On time", "Best possible, in 110 / 94 ms"]
    header += ["Longest gap / best possible (ms)", "Bytes", "File utilization", "Violations"]
    print_table(header, [future.result() for future in futures])
    print(f"The scenarios are in {OUTPUT_DIRECTORY}.")
    return 0


if __name__ == "__main__":
    sys.exit(main())
