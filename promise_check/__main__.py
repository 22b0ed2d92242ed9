"""Records a seeded run under faults and checks it. Exits with 1 if a promise was violated."""

import argparse
import json
import sys
from collections import Counter
from dataclasses import asdict
from pathlib import Path

from promise_check.backbone import MAX_MACHINE_COUNT
from promise_check.checker import check_history
from promise_check.deployment import Machine
from promise_check.merge import merge_recordings
from promise_check.plan import FaultGroup, Plan
from promise_check.recorder import record_machine


def parse_new_path(text: str) -> Path:
    if Path(text).exists():
        raise argparse.ArgumentTypeError(f"{text} exists; name a new directory")
    return parse_path(text)


def parse_path(text: str) -> Path:
    return Path(text).resolve()


def add_plan_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--seed", type=int, default=1, help="selects topology, load and faults")
    parser.add_argument("--duration", type=float, default=300, help="seconds of faults")
    parser.add_argument(
        "--fault-interval", type=float, default=4, help="mean seconds between link faults"
    )
    parser.add_argument(
        "--faults", nargs="+", type=FaultGroup, choices=list(FaultGroup), default=list(FaultGroup)
    )


def create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="python3 -m promise_check", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    run = commands.add_parser("run", help="record and check a run on this machine")
    run.add_argument("output_directory", type=parse_new_path)
    add_plan_options(run)
    prepare = commands.add_parser("prepare", help="create a fleet and a plan for several machines")
    prepare.add_argument("fleet_directory", type=parse_new_path)
    prepare.add_argument(
        "machines", nargs="+", metavar="HOST:PORT", help="each uses UDP ports PORT and PORT+1"
    )
    add_plan_options(prepare)
    record = commands.add_parser("record", help="run one machine's part; repeat after a power loss")
    record.add_argument("fleet_directory", type=parse_path, help="a copy of what `prepare` created")
    record.add_argument("--machine-index", type=int, required=True, help="from 0")
    record.add_argument("--start-at", type=float, required=True, help="Unix time, the same for all")
    record.add_argument("--disk-directory", type=parse_path, required=True, help="for the devices")
    record.add_argument(
        "--output-directory", type=parse_path, required=True, help="on another disk"
    )
    check = commands.add_parser("check", help="check the recordings of all machines")
    check.add_argument("output_directory", type=parse_path)
    return parser


def create_plan(arguments: argparse.Namespace, machines: list[str]) -> Plan:
    return Plan(
        arguments.seed, arguments.duration, arguments.fault_interval, arguments.faults, machines
    )


def check_recordings(output_directory: Path) -> int:
    history = merge_recordings(output_directory)
    verdict = check_history(history)
    result = vars(verdict) | {
        "violations": [asdict(finding) for finding in verdict.violations],
        "stalled": [asdict(finding) for finding in verdict.stalled],
    }
    (output_directory / "verdict.json").write_text(json.dumps(result, indent=1))
    for name, count in sorted(verdict.counts.items()):
        print(f"checked {name}: {count}")
    for name, maximum in sorted(verdict.maxima.items()):
        print(f"maximum {name}: {maximum}")
    for label, findings in (("stalled", verdict.stalled), ("VIOLATION", verdict.violations)):
        for finding in findings:
            elapsed_s = finding.time - history.start_time
            print(f"{label} {finding.check} at {elapsed_s:.2f} s: {finding.message}")
    for label, findings in (("stalled", verdict.stalled), ("violations", verdict.violations)):
        counts = Counter(finding.check for finding in findings)
        print(f"total {label}: {len(findings)} {dict(sorted(counts.items()))}")
    return 1 if verdict.violations else 0


def run_command(arguments: argparse.Namespace) -> int:
    match arguments.command:
        case "prepare":
            if len(arguments.machines) > MAX_MACHINE_COUNT:
                raise ValueError(f"a run has at most {MAX_MACHINE_COUNT} machines")
            create_plan(arguments, arguments.machines).create_fleet(arguments.fleet_directory)
            return 0
        case "record":
            plan = Plan.load(arguments.fleet_directory)
            if arguments.machine_index not in range(plan.machine_count):
                raise ValueError(f"--machine-index must be from 0 to {plan.machine_count - 1}")
            machine = Machine(
                arguments.machine_index, arguments.fleet_directory, arguments.disk_directory
            )
            record_machine(plan, machine, arguments.output_directory, arguments.start_at)
            return 0
        case "run":
            directory, plan = arguments.output_directory, create_plan(arguments, [])
            machine = Machine(0, directory / "fleet", directory / "disks")
            directory.mkdir(parents=True)
            plan.create_fleet(machine.fleet_directory)
            record_machine(plan, machine, directory, start_unix_time=None)
    return check_recordings(arguments.output_directory)


if __name__ == "__main__":
    try:
        sys.exit(run_command(create_parser().parse_args()))
    except ValueError as error:
        sys.exit(f"error: {error}")
