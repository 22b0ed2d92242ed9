"""Steady random loss of 15% takes a file to a fraction of its link.

The link has 5 Mbit/s and a round trip of 60 ms, and loses packets independently from the start.
"""

import time

import pytest
from files_support import write_random_file

from lab import LinkProfile

RATE_MBIT_S = 5
DURATION_S = 25


def assert_file_uses_half_of_the_link(lab, fleet, tmp_path, loss_ratio):
    profile = LinkProfile(delay_ms=25, rate_mbit_s=RATE_MBIT_S, queue_ms=300, loss_ratio=loss_ratio)
    sender = fleet.add_phone("alice", lte=lab.add_lte(profile=profile))
    receiver = fleet.add_phone("bob", wifi=lab.add_wifi())
    send = sender.start_transfer(receiver, write_random_file(tmp_path / "map.bin", 40 * 2**20))
    time.sleep(DURATION_S)
    rate_mbit_s = send.get_events("progress")[-1]["acknowledged_bytes"] * 8e-6 / DURATION_S
    print(f"loss_ratio={loss_ratio} rate_mbit_s={rate_mbit_s:.2f}")
    assert rate_mbit_s >= RATE_MBIT_S * (1 - loss_ratio) / 2


@pytest.mark.xfail(reason="store9-19")
def test_loss_of_15_percent(lab, fleet, tmp_path):
    assert_file_uses_half_of_the_link(lab, fleet, tmp_path, 0.15)
