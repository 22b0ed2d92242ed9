"""Times a call and a transfer on loopback through the C++ API, the C ABI, Python and the CLI.

Both ends use the same interface. The interfaces take turns, so that they see the same machine.
"""

import argparse
import os
import shutil
import statistics
import struct
import sys
import tempfile
import threading
import time
from collections import defaultdict
from pathlib import Path

from lab.loopback import Device, LocalProcess, LoopbackPool
from lab.sandbox import BUILD_DIRECTORY

BENCH_DIRECTORY = Path(__file__).resolve().parent
INTERFACES = ["cpp", "c", "python", "cli"]
FRAME = struct.Struct("q72x")
FRAME_COUNT = 500
FRAME_INTERVAL_MS = 10
FILE_SIZE = 500_000_000
TIMEOUT_S = 300
MAX_ADDED_DELAY_MS = 1
MIN_GOODPUT_RATIO = 0.9


def start_probe(device: Device, interface: str, *arguments: object) -> LocalProcess:
    program: list[object] = [BUILD_DIRECTORY / "bin" / "api_probe", interface]
    if interface == "python":
        program = [sys.executable, BENCH_DIRECTORY / "api_probe.py"]
    return device.start_application(*program, *arguments)


def measure_bridge_delays(alice: Device, bob: Device) -> list[int]:
    """Includes both loopback hops to the bridges, and this script's own wakeup."""
    near, far = alice.pool.create_bridge(), bob.pool.create_bridge()
    processes = [bob.start_up(far.option), alice.start_call("bob", near.option)]

    def send_frames() -> None:
        for _ in range(FRAME_COUNT):
            time.sleep(FRAME_INTERVAL_MS / 1000)
            near.send_frame(FRAME.pack(time.monotonic_ns()))

    threading.Thread(target=send_frames).start()
    delays_ns = [time.monotonic_ns() - FRAME.unpack(frame)[0] for frame in far.iterate_frames(1)]
    for process in processes:
        process.terminate()
    return delays_ns


def measure_delays(alice: Device, bob: Device, interface: str) -> list[int]:
    if interface == "cli":
        return measure_bridge_delays(alice, bob)
    callee = start_probe(bob, interface)
    callee.wait_for_event("registered")
    options = [f"--frame-count={FRAME_COUNT}", f"--frame-interval-ms={FRAME_INTERVAL_MS}"]
    start_probe(alice, interface, *options).wait_for_success(TIMEOUT_S)
    delays_ns: list[int] = callee.wait_for_event("delays")["delays_ns"]
    callee.kill()
    return delays_ns


def measure_goodput_mbit_s(alice: Device, bob: Device, interface: str, path: Path) -> float:
    if interface == "cli":
        receiver = bob.start_receiver()
        sender = alice.start_command("send", "bob", path)
    else:
        receiver = start_probe(bob, interface, "--receive-dir", bob.receive_directory)
        receiver.wait_for_event("registered")
        sender = start_probe(alice, interface, "--send", path)
    sender.wait_for_success(TIMEOUT_S)
    receiver.kill()
    if (bob.receive_directory / path.name).stat().st_size != FILE_SIZE:
        raise RuntimeError(f"the file sent through {interface} has the wrong size")
    shutil.rmtree(bob.receive_directory)
    start, end = (
        float(sender.get_events(name)[0]["lab_time"])
        for name in ("transfer_started", "transfer_completed")
    )
    return FILE_SIZE * 8 / (end - start) / 1e6


def print_results(delays_ns: dict[str, list[int]], goodputs: dict[str, list[float]]) -> None:
    percentiles_ms = {
        name: [value / 1e6 for value in statistics.quantiles(values, n=100)]
        for name, values in delays_ns.items()
    }
    print("interface  frames  p50 ms  p99 ms  added p99  Mbit/s (min, max)     ratio  targets")
    for name in INTERFACES:
        p50_ms, p99_ms = percentiles_ms[name][49], percentiles_ms[name][98]
        added_ms = p99_ms - percentiles_ms["cpp"][98]
        goodput = statistics.median(goodputs[name])
        ratio = goodput / statistics.median(goodputs["cpp"])
        is_met = added_ms <= MAX_ADDED_DELAY_MS and ratio >= MIN_GOODPUT_RATIO
        print(
            f"{name:9} {len(delays_ns[name]):7} {p50_ms:7.3f} {p99_ms:7.3f} {added_ms:10.3f} "
            f"{goodput:7.0f} ({min(goodputs[name]):5.0f}, {max(goodputs[name]):5.0f}) "
            f"{ratio:8.2f}  {'met' if is_met else 'MISSED'}"
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rounds", type=int, default=5)
    delays_ns: dict[str, list[int]] = defaultdict(list)
    goodputs: dict[str, list[float]] = defaultdict(list)
    round_count = parser.parse_args().rounds
    with tempfile.TemporaryDirectory() as directory, LoopbackPool(Path(directory)) as pool:
        pool.start_servers()
        alice, bob = pool.add_device("alice"), pool.add_device("bob")
        path = Path(directory) / "payload.bin"
        path.write_bytes(os.urandom(FILE_SIZE // 100) * 100)
        for interface in INTERFACES * round_count:
            delays_ns[interface] += measure_delays(alice, bob, interface)
            goodputs[interface].append(measure_goodput_mbit_s(alice, bob, interface, path))
    print_results(delays_ns, goodputs)


if __name__ == "__main__":
    main()
