"""Packets, bursts and radio-on time of a phone that is idle or has only silent calls."""

import argparse
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

from lab import Fleet, Lab, Nat, Phone
from lab.radio import RADIO_TAIL_S, get_burst_times, get_radio_on_s

CALL_COUNTS = (0, 1, 6)
"""Six calls is a member of a crew of seven."""
SETTLE_S = 30


def measure_phone(call_count: int, duration_s: float) -> list[str]:
    """Return a table row for each link of a phone with `call_count` silent calls."""
    with tempfile.TemporaryDirectory() as directory, Lab(Path(directory)) as lab:
        fleet = Fleet(lab)
        fleet.start_servers()

        def add_phone(name: str) -> Phone:
            return fleet.add_phone(name, wifi=lab.add_wifi(), lte=lab.add_lte(Nat.SYMMETRIC))

        phone = add_phone("alice")
        for index in range(call_count):
            phone.start_call(add_phone(f"peer{index}"), is_talking=False)
        time.sleep(SETTLE_S)
        for link in phone.links.values():
            link.start_capture()
        time.sleep(duration_s)
        end_time = time.monotonic()
        captures = {name: link.read_capture() for name, link in phone.links.items()}
        add_phone("caller").start_call(phone).wait_for_audio()
    rows = []
    for name, packets in captures.items():
        sent_bits = sum(packet.size_bytes for packet in packets if packet.is_sent) * 8
        rows.append(
            f"| {call_count} | {name} | {len(packets) * 60 / duration_s:.1f} "
            f"| {len(get_burst_times(packets)) * 60 / duration_s:.1f} "
            f"| {sent_bits / duration_s:.0f} "
            f"| {get_radio_on_s(packets, end_time) / duration_s:.0%} |"
        )
    return rows


def main() -> None:
    parser = argparse.ArgumentParser(
        prog="python3 -m bench.lab.idle_radio_bench", description=__doc__
    )
    parser.add_argument("--duration-s", type=float, default=120, help="default: 120")
    duration_s = parser.parse_args().duration_s
    if duration_s <= 0:
        parser.error("--duration-s must be positive")
    print(
        "| Silent calls | Link | Packets per minute | Bursts per minute | Sent bit/s "
        f"| Radio on, {RADIO_TAIL_S:.0f} s tail |"
    )
    print("|---" * 6 + "|")
    with ProcessPoolExecutor(len(CALL_COUNTS)) as executor:
        for rows in executor.map(partial(measure_phone, duration_s=duration_s), CALL_COUNTS):
            print("\n".join(rows))


if __name__ == "__main__":
    main()
