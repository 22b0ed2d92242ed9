"""Records one seeded run in the lab and checks it. Exits with 1 if a promise was violated."""

import argparse
import json
import pickle
import sys
from dataclasses import asdict
from pathlib import Path

from promise_check.checker import check_history
from promise_check.faults import FaultGroup
from promise_check.recorder import record_history


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m promise_check", description=__doc__)
    parser.add_argument("output_directory", type=Path, help="a new directory for logs and results")
    parser.add_argument("--seed", type=int, default=1, help="selects topology, load and faults")
    parser.add_argument("--duration", type=float, default=300, help="seconds of faults")
    parser.add_argument(
        "--fault-interval", type=float, default=4, help="mean seconds between link faults"
    )
    parser.add_argument(
        "--faults", nargs="+", type=FaultGroup, choices=list(FaultGroup), default=list(FaultGroup)
    )
    parser.add_argument(
        "--recheck",
        action="store_true",
        help="check the history that an earlier run of yours saved",
    )
    arguments = parser.parse_args()
    if arguments.output_directory.exists() != arguments.recheck:
        parser.error("output_directory must exist with --recheck, and must not exist without it")
    return arguments


def main() -> int:
    arguments = parse_arguments()
    history_path = arguments.output_directory / "history.pickle"
    if arguments.recheck:
        history = pickle.loads(history_path.read_bytes())
    else:
        history = record_history(
            arguments.output_directory,
            arguments.seed,
            arguments.duration,
            arguments.fault_interval,
            arguments.faults,
        )
        history_path.write_bytes(pickle.dumps(history))
    verdict = check_history(history)
    result = vars(verdict) | {
        "violations": [asdict(finding) for finding in verdict.violations],
        "stalled": [asdict(finding) for finding in verdict.stalled],
    }
    (arguments.output_directory / "verdict.json").write_text(json.dumps(result, indent=1))
    for name, count in sorted(verdict.counts.items()):
        print(f"checked {name}: {count}")
    for name, maximum in sorted(verdict.maxima.items()):
        print(f"maximum {name}: {maximum}")
    for label, findings in (("stalled", verdict.stalled), ("VIOLATION", verdict.violations)):
        for finding in findings:
            elapsed_s = finding.time - history.start_time
            print(f"{label} {finding.check} at {elapsed_s:.2f} s: {finding.message}")
    return 1 if verdict.violations else 0


if __name__ == "__main__":
    sys.exit(main())
