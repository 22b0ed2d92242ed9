"""After the sender's LTE address changes, a file must regain its rate.

No call exists, and the new network has the same 10 Mbit/s. The 8 s after the change carry at
least a quarter of what the first 8 s of the transfer carried.
"""

import time

from files_support import wait_for_progress, write_random_file

INTERVAL_S = 8.0


def measure_acknowledged_bytes(send):
    """Return the growth of the acknowledged offset over the next INTERVAL_S."""
    start_offset = send.get_events("progress")[-1]["acknowledged_bytes"]
    time.sleep(INTERVAL_S)
    return send.get_events("progress")[-1]["acknowledged_bytes"] - start_offset


def check_rate(lab, fleet, tmp_path, changes_address):
    alice = fleet.add_phone("alice", lte=lab.add_lte())
    bob = fleet.add_phone("bob", lte=lab.add_lte())
    next_network = lab.add_lte()
    send = alice.start_transfer(bob, write_random_file(tmp_path / "map.bin", 40_000_000))
    wait_for_progress(send)
    initial_byte_count = measure_acknowledged_bytes(send)
    if changes_address:
        alice.lte.attach(next_network)
    later_byte_count = measure_acknowledged_bytes(send)
    assert later_byte_count >= initial_byte_count / 4


def test_transfer_regains_its_rate(lab, fleet, tmp_path):
    check_rate(lab, fleet, tmp_path, changes_address=True)
