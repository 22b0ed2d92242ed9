"""A host on the Wi-Fi replays datagrams that a phone received before it restarted.

Expected: each replay changes no state and is counted in `dropped_datagrams`.
"""

import socket
import sys
import time

RAW_SENDER = """
import socket, struct, sys, time
source_ip, source_port, destination_ip, destination_port, payload, count = sys.argv[1:]
payload = bytes.fromhex(payload)
addresses = socket.inet_aton(source_ip) + socket.inet_aton(destination_ip)
packet = struct.pack("!BBHIBBH", 0x45, 0, 0, 0, 64, socket.IPPROTO_UDP, 0) + addresses
packet += struct.pack("!HHHH", int(source_port), int(destination_port), 8 + len(payload), 0) + payload
sender = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_RAW)
for _ in range(int(count)):
    sender.sendto(packet, (destination_ip, 0))
    time.sleep(0.05)
"""  # noqa: E501
REPLAY_COUNT = 10


def list_uncounted_types(lab, fleet, first_bytes):
    network = lab.add_wifi()
    outsider = lab.add_host("outsider", wifi=network)
    bob = fleet.add_phone("bob", wifi=network, start=False)
    bob.wifi.start_capture()
    bob.start("--port=7500")
    alice = fleet.add_phone("alice", wifi=network)
    time.sleep(6)  # A relay asks for a proof only if the last one is older than 4.7 s.
    call = alice.start_call(bob)
    call.wait_for_audio()
    call.hang_up()
    bob.process.terminate()
    bob.start("--port=7500")

    def count_dropped_datagrams():
        return sum(bob.run_command("status")["dropped_datagrams"].values())

    packets = {}
    for packet in bob.wifi.read_capture():
        if not packet.is_sent and packet.protocol == socket.IPPROTO_UDP:
            packets.setdefault(packet.payload[0], packet)
    assert packets.keys() & first_bytes.keys()
    uncounted_types = []
    for first_byte in sorted(packets.keys() & first_bytes.keys()):
        packet = packets[first_byte]
        initial_count = count_dropped_datagrams()
        arguments = (*packet.source, *packet.destination, packet.payload.hex(), REPLAY_COUNT)
        outsider.start_process(sys.executable, "-c", RAW_SENDER, *arguments).wait_for_success()
        if count_dropped_datagrams() - initial_count < REPLAY_COUNT:
            uncounted_types.append(first_bytes[first_byte])
    return uncounted_types


def test_replayed_control_datagrams_are_counted(lab, fleet):
    first_bytes = {0x40: "initiation", 0x48: "beacon", 0x69: "bind response", 0x6A: "proof request"}
    assert list_uncounted_types(lab, fleet, first_bytes) == []
