"""Files that are smaller than a packet go one per round trip.

Alice sends 400 reports of 200 bytes over an idle link of 10 Mbit/s with a round trip of 60 ms.
"""

import time

import pytest
from files_support import write_directory

FILE_COUNT = 400
MAX_DURATION_S = 12


def assert_files_arrive_in_time(lab, fleet, tmp_path, file_size):
    reports = write_directory(tmp_path / "reports", FILE_COUNT, file_size)
    sender = fleet.add_phone("alice", lte=lab.add_lte())
    receiver = fleet.add_phone("bob", wifi=lab.add_wifi())
    start_time = time.monotonic()
    sender.start_transfer(receiver, reports).wait_for_success(100)
    duration_s = time.monotonic() - start_time
    print(f"file_size={file_size} duration_s={duration_s:.1f}")
    assert duration_s < MAX_DURATION_S


@pytest.mark.xfail(reason="store9-18")
def test_files_of_200_bytes(lab, fleet, tmp_path):
    assert_files_arrive_in_time(lab, fleet, tmp_path, 200)
