"""The same two-phone failures in the lab and in the simulator."""

import argparse
import json
import random
import statistics
import subprocess
import tempfile
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path

from bench.lab.measurement import (
    DEFAULT_JOB_COUNT,
    MAX_PHASE_S,
    OBSERVATION_S,
    STEADY_S,
    WARMUP_S,
    measure_failover,
)
from lab import LOSSY_LTE, LOSSY_WIFI, LTE, MESH, WIFI, Fleet, Lab, LinkProfile, Nat
from lab.sandbox import find_program

PHONE_NAMES = ("alice", "bob")
INTERFACE_NAMES = {"wifi": "wlan0", "lte": "lte0", "mesh": "mesh0"}
SIMULATOR_NAT_NAMES = {Nat.PORT_PRESERVING: "port_restricted", Nat.SYMMETRIC: "symmetric"}
CALL_START_S = 2
# Real processes never see zero jitter, and the scheduler adds copies as soon as it sees any.
CLEAN_WIFI = replace(WIFI, jitter_ms=1)
CLEAN_LTE = replace(LTE, jitter_ms=1)


@dataclass(frozen=True)
class Scenario:
    name: str
    failed_links: tuple[tuple[str, ...], tuple[str, ...]]
    """The keys of INTERFACE_NAMES that fail silently, at alice and at bob."""
    wifi: LinkProfile = CLEAN_WIFI
    lte: LinkProfile = CLEAN_LTE
    lte_nat: Nat = Nat.PORT_PRESERVING
    has_mesh: bool = False


@dataclass(frozen=True)
class Outcome:
    gap_ms: float
    """The worse of the two directions."""
    on_time_ratio: float
    byte_ratio: float


BOTH_WIFI = (("wifi",), ("wifi",))
SCENARIOS = (
    Scenario("Wi-Fi fails at one end", (("wifi",), ())),
    Scenario("Wi-Fi fails at both ends", BOTH_WIFI),
    Scenario("The same, symmetric NATs on LTE", BOTH_WIFI, lte_nat=Nat.SYMMETRIC),
    Scenario("The same, lossy links", BOTH_WIFI, LOSSY_WIFI, LOSSY_LTE),
    Scenario(
        "The same, Wi-Fi 25 ms and LTE 35 ms",
        BOTH_WIFI,
        replace(CLEAN_WIFI, delay_ms=25),
        replace(CLEAN_LTE, delay_ms=35),
    ),
    Scenario("Mesh and one Wi-Fi fail", (("mesh", "wifi"), ("mesh",)), has_mesh=True),
)


def run_lab(scenario: Scenario, seed: int) -> Outcome:
    with tempfile.TemporaryDirectory() as directory, Lab(Path(directory), seed=seed) as lab:
        fleet = Fleet(lab)
        fleet.start_servers()
        mesh = lab.add_mesh() if scenario.has_mesh else None
        phones = [
            fleet.add_phone(
                name,
                wifi=lab.add_wifi(profile=scenario.wifi),
                lte=lab.add_lte(scenario.lte_nat, scenario.lte),
                mesh=mesh,
            )
            for name in PHONE_NAMES
        ]
        call = phones[0].start_call(phones[1], is_talking=False)
        failed_links = [
            phone.links[INTERFACE_NAMES[name]]
            for phone, names in zip(phones, scenario.failed_links, strict=True)
            for name in names
        ]
        result = measure_failover(lab, call.streams, failed_links, seed)
    return Outcome(result.gap_ms, result.on_time_ratio, result.failure_byte_ratio)


def format_link(name: str, kind: str, profile: LinkProfile, nat: Nat) -> str:
    # The simulator's mesh delay is from phone to phone, and the lab's from phone to segment.
    delay = (
        f"lan_delay_ms = {2 * profile.delay_ms}"
        if kind == "mesh"
        else f"delay_ms = {profile.delay_ms}"
    )
    return f"""
        [links.{name}]
        kind = "{kind}"
        {delay}
        jitter_ms = {profile.jitter_ms}
        loss = {profile.loss_ratio}
        max_loss_burst_ms = {profile.loss_burst_ms}
        rate_mbit_s = {profile.rate_mbit_s}
        nat = {{ {SIMULATOR_NAT_NAMES[nat]} = 1 }}
    """


def format_scenario(scenario: Scenario, seed: int) -> str:
    """Return the scenario file for `roamlink-sim run`."""
    fault_s = CALL_START_S + WARMUP_S + random.Random(seed).uniform(0, MAX_PHASE_S) + STEADY_S
    faults = (
        f"""
        [faults.phone{index}]
        type = "link_failure"
        population = "phone"
        indexes = [{index}]
        links = {json.dumps(names)}
        start_s = {fault_s}
        """
        for index, names in enumerate(scenario.failed_links)
        if names
    )
    return f"""
        duration_s = {fault_s + OBSERVATION_S + 1}
        [measurement]
        steady_start_s = {fault_s - STEADY_S}
        fault_s = {fault_s}
        window_s = {OBSERVATION_S}
        [voice]
        talk_share = 1
        {format_link("wifi", "wifi", scenario.wifi, Nat.PORT_PRESERVING)}
        {format_link("lte", "cellular", scenario.lte, scenario.lte_nat)}
        {format_link("mesh", "mesh", MESH, Nat.PORT_PRESERVING)}
        [populations.phone]
        count = 2
        crew_size = 2
        links = {json.dumps(["wifi", "lte", *(["mesh"] if scenario.has_mesh else [])])}
        [calls.crew]
        count = 1
        from = "phone"
        pairing = "crew"
        start_s = {CALL_START_S}
        {"".join(faults)}
    """


def run_simulator(scenario: Scenario, seed: int) -> Outcome:
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory) / "scenario.toml"
        path.write_text(format_scenario(scenario, seed))
        command = [str(find_program("roamlink-sim")), "run", str(path), f"--seed={seed}", "--json"]
        summary = json.loads(subprocess.check_output(command).splitlines()[-1])
    return Outcome(
        summary["audio_gap_ms"]["max"], summary["on_time_ratio"], summary["air_byte_ratio"]
    )


def format_cells(outcomes: list[Outcome]) -> list[str]:
    gaps_ms = [outcome.gap_ms for outcome in outcomes]
    return [
        f"{statistics.median(gaps_ms):.0f} / {max(gaps_ms):.0f}",
        f"{statistics.median(outcome.on_time_ratio for outcome in outcomes):.3f}",
        f"{statistics.median(outcome.byte_ratio for outcome in outcomes):.2f}",
    ]


def main() -> None:
    parser = argparse.ArgumentParser(
        prog="python3 -m bench.lab.simulator_comparison_bench", description=__doc__
    )
    parser.add_argument("--runs", type=int, default=3, help="per scenario (default: 3)")
    parser.add_argument("--jobs", type=int, default=DEFAULT_JOB_COUNT, help="parallel runs")
    arguments = parser.parse_args()
    if min(arguments.runs, arguments.jobs) < 1:
        parser.error("--runs and --jobs must be at least 1")
    seeds = range(1, arguments.runs + 1)
    print(
        "| Scenario | Gap, median / max (ms): lab | simulator | On time: lab | simulator "
        "| Bytes: lab | simulator |"
    )
    print("|---" * 7 + "|")
    with ProcessPoolExecutor(arguments.jobs) as executor:
        simulated = [list(executor.map(partial(run_simulator, s), seeds)) for s in SCENARIOS]
        measured = [executor.map(partial(run_lab, scenario), seeds) for scenario in SCENARIOS]
        for scenario, lab_runs, simulator_runs in zip(SCENARIOS, measured, simulated, strict=True):
            pairs = zip(format_cells(list(lab_runs)), format_cells(simulator_runs), strict=True)
            print(f"| {scenario.name} | {' | '.join(cell for pair in pairs for cell in pair)} |")


if __name__ == "__main__":
    main()
