"""Scores the speech that `roamlink call` delivers with wideband PESQ, from 1.0 to 4.6.

PESQ is optional: `micromamba create -p DIR -c conda-forge pesq`, then --pesq-python DIR/bin/python.
"""

import argparse
import shutil
import subprocess
import sys
import tempfile
import time
import wave
from dataclasses import replace
from pathlib import Path

from bench.run import EXIT_SKIPPED
from lab import LTE, Direction, Fleet, Lab, Nat, sandbox

TEXT = (
    "Dispatch, this is crew seven. We have reached the substation on the north road, "
    "and the gate is locked. Please send the key."
)
SAMPLE_RATE = 16_000
CONDITIONS = ("clean", "failover", "thin_link")
THIN_UPLINK = replace(LTE, rate_mbit_s=0.048)
FAULT_DELAY_S = 3
PRODUCT_PROGRAMS = ("roamlink", "roamlink-server")
PESQ_PROGRAM = f"""
import sys, numpy, pesq
signals = (numpy.fromfile(path, numpy.int16) for path in sys.argv[1:])
print(pesq.pesq({SAMPLE_RATE}, *signals, "wb"))
"""


def record_call(directory: Path, condition: str, speech_path: Path, duration_s: float) -> Path:
    """Play the speech twice and return the recording. Only the second time is scored."""
    input_path = directory / "input.wav"
    subprocess.run(["sox", speech_path, speech_path, input_path], check=True)
    with Lab(directory) as lab:
        fleet = Fleet(lab)
        fleet.start_servers()
        wifi = lab.add_wifi() if condition == "failover" else None
        alice = fleet.add_phone("alice", wifi=wifi, lte=lab.add_lte(Nat.SYMMETRIC))
        bob = fleet.add_phone("bob", wired=lab.internet, start=False)
        up = bob.start_command("up", "--record-dir", directory)
        up.wait_for_event("registered")
        alice.start_command("call", "bob", "--input", input_path).wait_for_event("call_connected")
        if condition == "thin_link":
            time.sleep(FAULT_DELAY_S)
            alice.lte.set_profile(THIN_UPLINK, Direction.UPLINK)
        elif condition == "failover":
            time.sleep(duration_s + FAULT_DELAY_S)
            lab.fail_links(alice.wifi)
        return Path(up.wait_for_event("call_recorded", timeout_s=60)["path"])


def measure_score(condition: str, pesq_python: str) -> float:
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        speech_path = directory / "speech.wav"
        subprocess.run(["espeak-ng", "-w", speech_path, TEXT], check=True)
        with wave.open(str(speech_path)) as speech:
            duration_s = speech.getnframes() / speech.getframerate()
        recording_path = record_call(directory, condition, speech_path, duration_s)
        raw_paths = [directory / "reference.s16", directory / "received.s16"]
        sources = [(speech_path, 0.0), (recording_path, duration_s)]
        for (source_path, start_s), raw_path in zip(sources, raw_paths, strict=True):
            effects = ["rate", str(SAMPLE_RATE), "trim", str(start_s)]
            subprocess.run(["sox", "-V1", source_path, raw_path, *effects], check=True)
        return float(subprocess.check_output([pesq_python, "-c", PESQ_PROGRAM, *raw_paths]))


def link_programs(build_directory: Path, product_directory: Path) -> None:
    """Fill `build_directory` with the lab's own programs and the product of another version."""
    (build_directory / "bin").mkdir()
    for program in (sandbox.BUILD_DIRECTORY / "bin").iterdir():
        target = product_directory / program.name if program.name in PRODUCT_PROGRAMS else program
        (build_directory / "bin" / program.name).symlink_to(target.resolve(strict=True))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--pesq-python", default=sys.executable, help="a Python that has pesq")
    parser.add_argument("--baseline", type=Path, help="the bin directory of a version to compare")
    options = parser.parse_args()
    probe = [options.pesq_python, "-c", "import pesq"]
    if (
        not shutil.which(probe[0])
        or subprocess.run(probe, capture_output=True, check=False).returncode
    ):
        print(f"skipped: {options.pesq_python} cannot import pesq; see --help")
        sys.exit(EXIT_SKIPPED)
    with tempfile.TemporaryDirectory() as baseline_directory:
        versions = {"current": sandbox.BUILD_DIRECTORY}
        if options.baseline:
            versions["baseline"] = Path(baseline_directory)
            link_programs(versions["baseline"], options.baseline)
        for condition in CONDITIONS:
            scores: dict[str, list[str]] = {version: [] for version in versions}
            for _ in range(options.rounds):
                for version, build_directory in versions.items():
                    sandbox.BUILD_DIRECTORY = build_directory
                    scores[version].append(f"{measure_score(condition, options.pesq_python):.2f}")
            for version, values in scores.items():
                print(f"{condition:10} {version:9} {' '.join(values)}")


if __name__ == "__main__":
    main()
