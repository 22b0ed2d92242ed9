"""Measures mouth-to-ear delay with a click track, while the network in use fails silently."""

import argparse
import os
import statistics
import tempfile
import time
from pathlib import Path

from lab import LOSSY_LTE, LOSSY_WIFI, Fleet, Lab, Nat
from lab.sound_server import CLICK_INTERVAL_S, SoundServer

TRACK_DURATION_S = 12
TARGET_MS = 150
WARM_UP_S = 3
"""Lets the standby paths and the sound server's latency settle."""


def measure_delays_ms(directory: Path, seed: int) -> tuple[list[float | None], int]:
    """Return each click's delay, and the index of the first click after the failure."""
    with Lab(directory, seed=seed) as lab:
        fleet = Fleet(lab)
        fleet.start_servers()
        alice, bob = (
            fleet.add_phone(
                name,
                wifi=lab.add_wifi(profile=LOSSY_WIFI),
                lte=lab.add_lte(Nat.SYMMETRIC, LOSSY_LTE),
                start=False,
            )
            for name in ("alice", "bob")
        )
        sound_server = SoundServer(lab.add_host("sound"), directory)
        os.environ.update(sound_server.environment)
        bob.start_command("up", "--speaker=speaker").wait_for_event("registered")
        call = alice.start_command("call", "bob", "--microphone=microphone")
        call.wait_for_event("call_connected")
        time.sleep(WARM_UP_S)
        start_time = sound_server.start_clicks(TRACK_DURATION_S)
        time.sleep(TRACK_DURATION_S / 2)
        failure_time = lab.fail_links(alice.wifi, bob.wifi)
        return sound_server.measure_delays_ms(), int((failure_time - start_time) / CLICK_INTERVAL_S)


def describe_delays(delays_ms: list[float | None]) -> str:
    heard = [delay for delay in delays_ms if delay is not None]
    if not heard:
        return f"0 of {len(delays_ms)} clicks heard"
    verdict = "met" if max(heard) <= TARGET_MS else "MISSED"
    return (
        f"{len(heard)} of {len(delays_ms)} clicks heard, median {statistics.median(heard):.1f} ms, "
        f"max {max(heard):.1f} ms (target {TARGET_MS}: {verdict})"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rounds", type=int, default=3)
    for seed in range(parser.parse_args().rounds):
        with tempfile.TemporaryDirectory() as directory:
            delays_ms, failure_index = measure_delays_ms(Path(directory), seed)
        print(f"round {seed}, on Wi-Fi:         {describe_delays(delays_ms[:failure_index])}")
        print(f"round {seed}, from the failure: {describe_delays(delays_ms[failure_index:])}")


if __name__ == "__main__":
    main()
