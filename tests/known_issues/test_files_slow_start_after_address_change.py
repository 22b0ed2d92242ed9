"""After the sender's LTE address changes, a file uses about 2% of an idle link for 10 s.

No call exists, and the new network has the same 10 Mbit/s. A relay path has a lease within
0.8 s.

Expected: docs/transfers.md: a transfer "leaves 1 Mbit/s free for six round trips, then
continues with at least 60% of its rate", and a new path starts low. So the 8 s after the
change carry at least a quarter of what the first 8 s of the transfer carried.
"""

import time

import pytest
from files_support import wait_for_progress, write_random_file

pytestmark = pytest.mark.xfail(reason="files-32")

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
