"""The Wireshark dissector, on a capture of a real call and transfer."""

import subprocess
from collections import defaultdict
from pathlib import Path

from lab import Nat

DISSECTOR_PATH = Path(__file__).resolve().parents[2] / "packaging" / "roamlink.lua"


def test_dissector_names_every_datagram(lab, fleet):
    bob = fleet.add_phone("bob", lte=lab.add_lte(Nat.SYMMETRIC))
    alice = fleet.add_phone("alice", lte=lab.add_lte(Nat.SYMMETRIC), start=False)
    capture_path = alice.lte.start_capture()
    alice.start()
    alice.start_call(bob).wait_for_audio()
    alice.start_transfer(bob, DISSECTOR_PATH).wait_for_success()
    alice.process.terminate()
    alice.lte.read_capture()

    options = [f"-Xlua_script:{DISSECTOR_PATH}", "-dudp.port==7400-7402,roamlink", "-Yroamlink"]
    fields = ["-Tfields", "-e_ws.col.Info", "-e_ws.lua.error", "-eroamlink.number", "-eip.dst"]
    output = subprocess.check_output(["tshark", "-r", capture_path, *options, *fields], text=True)
    rows = [line.split("\t") for line in output.splitlines()]
    assert not any(error or "Unknown" in summary for summary, error, *_ in rows)
    assert {summary.partition(" #")[0] for summary, *_ in rows} >= {
        "Pool handshake request",
        "Registry reply",
        "Bind response",
        "Forward to a device: Initiation",
        "Forward to a binding: Check or feedback",
        "Short flow packet: Frames",
        "Long flow packet: File bytes",
        "Flow report",
        "Transfer control",
    }
    # After a timeout, a packet is also sent through another relay.
    numbers_by_relay = defaultdict(list)
    for summary, _, number, relay in rows:
        if " flow packet: Frames" in summary:
            numbers_by_relay[relay].append(int(number))
    for numbers in numbers_by_relay.values():
        assert numbers == sorted(set(numbers))
