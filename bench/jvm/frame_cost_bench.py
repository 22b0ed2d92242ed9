"""Measures the time that the JVM binding adds to a frame: sending it, its event and receiving it.

One thread alternates between the C API and the binding, on loopback.
Each round starts a new JVM.
"""

import argparse
import itertools
import statistics
import tempfile
from pathlib import Path

from lab.jvm import create_java_command
from lab.loopback import LoopbackPool

TARGET_US = 10
TIMEOUT_S = 600
CASES = {"continuous": (20_000, 250), "paced": (250, 20_000)}
"""The count of frame pairs and the interval in microseconds. A paced thread sleeps."""


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rounds", type=int, default=3)
    round_count = parser.parse_args().rounds
    with tempfile.TemporaryDirectory() as directory, LoopbackPool(Path(directory)) as pool:
        pool.start_servers()
        state_directories = [pool.add_device(name).state_directory for name in ("alice", "bob")]
        command = create_java_command("roamlink.FrameCostProbe", checks_jni=False)
        for case, index in itertools.product(CASES, range(round_count)):
            process = pool.start_process(*command, *state_directories, *CASES[case])
            process.wait_for_success(TIMEOUT_S)
            times_ns = list(map(int, process.read_stdout().split()))
            c_us, java_us = (statistics.median(times_ns[start::2]) / 1000 for start in (0, 1))
            verdict = "met" if java_us - c_us < TARGET_US else "MISSED"
            print(
                f"{case}, round {index}: median {c_us:.1f} us in C, {java_us:.1f} us in Java; "
                f"added {java_us - c_us:.1f} us (target {TARGET_US}: {verdict})"
            )


if __name__ == "__main__":
    main()
