"""The public address of the Wi-Fi that a sender and its receiver share goes to another host.

Media packets to that host stop within 300 ms, although the local path still answers.
"""

import time

from lab import LinkProfile, Nat
from tests.known_issues.calls_support import Agent, add_agent
from tests.known_issues.files_support import MIB, write_random_file

MEDIA_FLAGS = b"\xc0"
MAX_DURATION_S = 0.33


def test_file_packets_stop_beside_a_local_path(lab, fleet, tmp_path):
    for server in fleet.servers:
        server.wired.set_profile(LinkProfile(delay_ms=15))
    new_owner = lab.add_host("owner", wired=lab.internet).wired
    new_owner.start_capture()
    wifi = lab.add_wifi(Nat.SYMMETRIC)
    alice = add_agent(fleet, "alice", wifi=wifi, lte=lab.add_lte(Nat.SYMMETRIC))
    bob = fleet.add_phone("bob", start=False, wifi=wifi, lte=lab.add_lte(Nat.SYMMETRIC))
    Agent(bob, receive_directory=str(tmp_path / "inbox"))
    for index in range(4):
        path = write_random_file(tmp_path / f"{index}.bin", 50 * MIB)
        alice.run_command("send_file", peer="bob", path=str(path))
    times_by_address = {}
    for _ in range(8):
        time.sleep(3.3)
        times_by_address[wifi.public_address] = []
        new_owner.take_over_address(wifi)
    time.sleep(2)
    for packet in new_owner.read_capture():
        if packet.destination[0] in times_by_address and packet.payload[:1] >= MEDIA_FLAGS:
            times_by_address[packet.destination[0]].append(packet.time)
    durations_s = [max(times) - min(times) for times in times_by_address.values() if times]
    assert max(durations_s) <= MAX_DURATION_S
