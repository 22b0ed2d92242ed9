"""A relayed file stays off a metered link while Wi-Fi answers through another relay."""

import time
from collections import Counter

from lab import Nat

RELAY_PORT = 7401
MIN_FILE_PACKET_SIZE = 300
MIN_SESSION_HEADER_BYTE = 0x80
METERED_DELAY_S = 1
OBSERVATION_S = 4


def list_answers(link):
    """Return the packets of the peer that a relay forwarded to `link`."""
    return [
        packet
        for packet in link.read_capture()
        if not packet.is_sent
        and packet.source[1] == RELAY_PORT
        and packet.payload[0] >= MIN_SESSION_HEADER_BYTE
    ]


def test_relay_crash_keeps_file_off_metered_link(lab, fleet, tmp_path):
    alice = fleet.add_phone(
        "alice", wifi=lab.add_wifi(Nat.SYMMETRIC), lte=lab.add_lte(), start=False
    )
    alice.start("--metered", "lte0")
    bob = fleet.add_phone("bob", wifi=lab.add_wifi(Nat.SYMMETRIC))
    source = tmp_path / "video.bin"
    with source.open("wb") as file:
        file.truncate(100_000_000)
    alice.start_transfer(bob, source).wait_for_event("progress")
    alice.wifi.start_capture()
    alice.lte.start_capture()
    time.sleep(5.5)  # Just after the first path renewal at 4.35 s, which would reveal the crash.
    addresses = Counter(packet.source[0] for packet in list_answers(alice.wifi)[-100:])
    servers = sorted(fleet.servers, key=lambda server: addresses[server.wired.ipv4])
    crash_time = time.monotonic()
    servers[-1].process.kill()
    time.sleep(OBSERVATION_S)
    alice.process.kill()

    metered_times = [
        packet.time - crash_time
        for packet in alice.lte.read_capture()
        if packet.is_sent
        and packet.time > crash_time
        and len(packet.payload) > MIN_FILE_PACKET_SIZE
    ]
    if metered_times:
        answer_times = (packet.time - crash_time for packet in list_answers(alice.wifi))
        answer_time = max(each for each in answer_times if each < metered_times[0])
        assert metered_times[0] - answer_time >= METERED_DELAY_S, (
            f"LTE carried {len(metered_times)} file packets from {metered_times[0]:.2f} s after "
            f"the crash, although bob answered on Wi-Fi at {answer_time:.2f} s"
        )
