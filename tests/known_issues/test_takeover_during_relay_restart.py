"""A listener's address changes owner, and its relay restarts within the next 300 ms.

Expected (P1): ciphertext stops within 300 ms of the first unanswered media, over all paths.
"""

import time

import pytest

from lab import Nat

PADDING_SIZE = 400
MAX_STRAY_DURATION_S = 0.35
"""P1's 300 ms, and a margin for the scheduling of the relays."""
ATTEMPT_COUNT = 8


def find_active_relay(fleet, speaker, listener):
    paths = speaker.get_peer_status(listener)["paths"]
    addresses = [path["remote"].partition(":")[0] for path in paths if path["role"] == "active"]
    return next((s for s in fleet.servers if s.wired.ipv4 in addresses), fleet.servers[0])


@pytest.mark.xfail(reason="core11-2")
def test_media_stops_after_a_takeover(lab, fleet):
    new_owner = lab.add_host("new-owner", wired=lab.internet).wired
    new_owner.start_capture()
    alice = fleet.add_phone("alice", wifi=lab.add_wifi(), lte=lab.add_lte())
    alice.voice_padding_size = PADDING_SIZE
    bob = fleet.add_phone("bob", wifi=lab.add_wifi())
    carol = fleet.add_phone("carol", lte=lab.add_lte(Nat.SYMMETRIC))
    stream, _ = alice.start_group_call([bob, carol], [alice])
    durations_s = []
    for _ in range(ATTEMPT_COUNT):
        stream.wait_for_audio(frame_count=100)
        relay = find_active_relay(fleet, alice, bob)
        address = bob.wifi.network.public_address
        bob.wifi.fail()
        new_owner.take_over_address(bob.wifi.network)
        time.sleep(0.1)
        relay.process.kill()
        relay.start()
        time.sleep(1)
        times = [
            packet.time
            for packet in new_owner.read_capture()
            if packet.destination[0] == address and len(packet.payload) > PADDING_SIZE
        ]
        durations_s.append(round(max(times, default=0) - min(times, default=0), 3))
        bob.wifi.restore()
    print(durations_s)
    assert max(durations_s) <= MAX_STRAY_DURATION_S
