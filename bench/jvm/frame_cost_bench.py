"""Measures the time that the JVM binding adds to a frame: sending it, its event and receiving it.

The probes for the C API and for Java take turns on loopback. Each round starts a new JVM.
"""

import argparse
import statistics
import tempfile
from pathlib import Path

from lab.jvm import create_java_command
from lab.loopback import LoopbackPool
from lab.sandbox import BUILD_DIRECTORY

TARGET_US = 10
TIMEOUT_S = 600


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--frame-count", type=int, default=1000)
    parser.add_argument("--interval-ms", type=int, default=20)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, LoopbackPool(Path(directory)) as pool:
        pool.start_servers()
        state_directories = [pool.add_device(name).state_directory for name in ("alice", "bob")]

        def measure_costs_us(*command: object) -> list[float]:
            options = [*state_directories, arguments.frame_count, arguments.interval_ms]
            process = pool.start_process(*command, *options)
            process.wait_for_success(TIMEOUT_S)
            return [int(line) / 1000 for line in process.read_stdout().split()]

        for index in range(arguments.rounds):
            c_costs = measure_costs_us(BUILD_DIRECTORY / "bin" / "frame_cost_probe")
            java_costs = measure_costs_us(*create_java_command("FrameCostProbe", checks_jni=False))
            for name, part in (("first", slice(200)), ("last", slice(-500, None))):
                c_us, java_us = (statistics.median(costs[part]) for costs in (c_costs, java_costs))
                verdict = "met" if java_us - c_us < TARGET_US else "MISSED"
                print(
                    f"round {index}, median of the {name} {len(c_costs[part])} frames: "
                    f"C {c_us:.1f} us, Java {java_us:.1f} us, added {java_us - c_us:.1f} us "
                    f"(target {TARGET_US}: {verdict})"
                )


if __name__ == "__main__":
    main()
