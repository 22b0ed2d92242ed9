"""Measures mouth-to-ear delay between two JVM applications, while their Wi-Fi fails silently."""

import argparse
import tempfile
import time
from pathlib import Path

from bench.audio.mouth_to_ear_bench import TRACK_DURATION_S, WARM_UP_S, describe_delays
from lab import LOSSY_LTE, LOSSY_WIFI, Fleet, Lab, Nat
from lab.jvm import JvmTelephone
from lab.sound_server import CLICK_INTERVAL_S, SoundServer


def measure_round(directory: Path, seed: int, *, has_wifi: bool) -> None:
    with Lab(directory, seed=seed) as lab:
        fleet = Fleet(lab)
        fleet.start_servers()
        sound_server = SoundServer(lab.add_host("sound"), directory)
        alice, bob = (
            fleet.add_phone(
                name,
                wifi=lab.add_wifi(profile=LOSSY_WIFI) if has_wifi else None,
                lte=lab.add_lte(Nat.SYMMETRIC, LOSSY_LTE),
                start=False,
            )
            for name in ("alice", "bob")
        )
        JvmTelephone(bob, sound_server, is_speaking=False, checks_jni=False)
        JvmTelephone(alice, sound_server, is_speaking=True, checks_jni=False).start_call(bob)
        time.sleep(WARM_UP_S)
        start_time = sound_server.start_clicks(TRACK_DURATION_S)
        if not has_wifi:
            delays_ms = sound_server.measure_delays_ms()
            print(f"round {seed}, only LTE:         {describe_delays(delays_ms)}")
            return
        time.sleep(TRACK_DURATION_S / 2)
        index = int((lab.fail_links(alice.wifi, bob.wifi) - start_time) / CLICK_INTERVAL_S)
        delays_ms = sound_server.measure_delays_ms()
        print(f"round {seed}, on Wi-Fi:         {describe_delays(delays_ms[:index])}")
        print(f"round {seed}, from the failure: {describe_delays(delays_ms[index:])}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rounds", type=int, default=3)
    for seed in range(parser.parse_args().rounds):
        for has_wifi in (False, True):
            with tempfile.TemporaryDirectory() as directory:
                measure_round(Path(directory), seed, has_wifi=has_wifi)


if __name__ == "__main__":
    main()
