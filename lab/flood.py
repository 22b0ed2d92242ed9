"""Calls, updates and lookups while every server of a lab is flooded; see flood_sender.py."""

import sys
import time
from dataclasses import dataclass
from pathlib import Path

from lab.fleet import SERVER_PORT, Call, Fleet
from lab.network import Nat

SENDER_PATH = Path(__file__).with_name("flood_sender.py")


@dataclass(frozen=True)
class FloodResult:
    call: Call
    """A relayed call that started before the flood, and still runs."""
    start_time: float
    datagrams_per_s: float
    """The lowest rate that a server was sent."""
    update_delays_s: list[float]
    first_call_delay_s: float
    """From the first start of a new phone to the audio of its call."""
    memory_growth_bytes: int
    """The largest growth of a server's resident memory."""


def run_flood(fleet: Fleet, datagrams_per_s: float, update_count: int) -> FloodResult:
    """Raises `LabError` if an update, a lookup or a new call does not complete."""
    lab = fleet.lab
    alice, bob, carol = (
        fleet.add_phone(name, lte=lab.add_lte(Nat.SYMMETRIC)) for name in ("alice", "bob", "carol")
    )
    dave = fleet.add_phone("dave", lte=lab.add_lte(Nat.SYMMETRIC), start=False)
    call = alice.start_call(bob)
    call.wait_for_audio()
    servers = [server.process.get_system_process() for server in fleet.servers]
    initial_sizes = [server.memory_info().rss for server in servers]
    floods = [
        server.start_process(
            sys.executable, "-I", SENDER_PATH, server.wired.ipv4, SERVER_PORT, datagrams_per_s
        )
        for server in fleet.servers
    ]
    start_time = max(flood.wait_for_event("flood_started")["lab_time"] for flood in floods)

    update_delays_s = []
    for _ in range(update_count):
        move_time = carol.lte.attach(lab.add_lte(Nat.SYMMETRIC))
        update = carol.process.wait_for_event("registered", since=move_time)
        update_delays_s.append(update["lab_time"] - move_time)
        alice.run_command("lookup", carol.name)
    first_start_time = time.monotonic()
    dave.start()
    dave.start_call(carol).wait_for_audio()
    first_call_delay_s = time.monotonic() - first_start_time
    call.wait_for_audio()

    growths = [
        server.memory_info().rss - size for server, size in zip(servers, initial_sizes, strict=True)
    ]
    for flood in floods:
        flood.close_stdin()
    rate = min(flood.wait_for_event("flood_ended")["datagrams_per_s"] for flood in floods)
    return FloodResult(call, start_time, rate, update_delays_s, first_call_delay_s, max(growths))
