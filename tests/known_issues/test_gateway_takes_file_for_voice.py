"""A phone behind a gateway receives no file if the gateway's Wi-Fi is slower than its LTE."""

import os

import pytest
from operator_support import poll_until

from lab import LinkProfile

FILE_SIZE = 1_000_000
TIMEOUT_S = 60


def send_file_to_client(lab, fleet, tmp_path, wifi_delay_ms, has_lte):
    mesh = lab.add_mesh()
    lte = lab.add_lte() if has_lte else None
    gateway = fleet.add_phone("gina", wifi=lab.add_wifi(), lte=lte, mesh=mesh, start=False)
    gateway.wifi.set_profile(LinkProfile(delay_ms=wifi_delay_ms, rate_mbit_s=10))
    gateway.start()
    alice = fleet.add_phone("alice", mesh=mesh)
    bob = fleet.add_phone("bob", wired=lab.internet)
    source_path = tmp_path / "map.bin"
    source_path.write_bytes(os.urandom(FILE_SIZE))

    process = bob.start_transfer(alice, source_path)
    has_arrived = poll_until((alice.receive_directory / "map.bin").exists, TIMEOUT_S)
    byte_count = max(event.get("acknowledged_bytes", 0) for event in process.events)
    assert has_arrived, f"{byte_count} of {FILE_SIZE} bytes were acknowledged in {TIMEOUT_S} s"


@pytest.mark.xfail(reason="groups9-1")
def test_client_without_call_receives_file_over_slow_wifi(lab, fleet, tmp_path):
    send_file_to_client(lab, fleet, tmp_path, wifi_delay_ms=75, has_lte=True)
