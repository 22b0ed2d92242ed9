"""When a relay's own uplink is full, other phones' traffic silences a call: no priority, no
share.

The server's interface is limited to 20 Mbit/s by `tc`, with a FIFO of 1,000 full-size
packets.

Promises: R18 ("An overloaded relay sends voice and checks before files ... and gives a sender
one share per destination"), R17.

Expected: a call of 60 kbit/s per direction keeps at least 90% of its frames on time while
three other phones send files with `--file-congestion-control delivery-rate`, or 8 Mbit/s each
in their calls.
"""

import os
import sys
import time

import pytest
from field_support import add_relayed_phones

from lab import Fleet, Nat

pytestmark = pytest.mark.xfail(reason="field-7")

SENDER_COUNT = 3
BRIDGE_SENDER_SOURCE = """
import socket, time
output = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
next_time = time.monotonic()
while True:
    for _ in range(11):
        output.sendto(bytes(900), ("127.0.0.1", 6000))
    next_time += 0.01
    time.sleep(max(0, next_time - time.monotonic()))
"""


def check_call_beside_load(lab, tmp_path, load, is_limited):
    fleet = Fleet(lab, 1)
    fleet.start_servers()
    (server,) = fleet.servers
    if is_limited:
        server.run_script("tc qdisc add dev eth0 root tbf rate 20mbit burst 10k limit 1500k")
    alice, bob = add_relayed_phones(lab, fleet, "alice", "bob")
    call = alice.start_call(bob)
    call.wait_for_audio()
    source_path = tmp_path / "source.bin"
    source_path.touch()
    os.truncate(source_path, 40_000_000)
    for index in range(SENDER_COUNT if load else 0):
        (receiver,) = add_relayed_phones(lab, fleet, f"receiver{index}")
        sender = fleet.add_phone(f"sender{index}", wifi=lab.add_wifi(Nat.SYMMETRIC), start=False)
        if load == "files":
            sender.start("--file-congestion-control=delivery-rate")
            sender.start_transfer(receiver, source_path)
        else:
            options = ["--deadline=400", "--udp-bridge=127.0.0.1:6000=127.0.0.1:6001"]
            sender.start_command("call", receiver.name, *options).wait_for_event("call_connected")
            sender.start_process(sys.executable, "-c", BRIDGE_SENDER_SOURCE)
    time.sleep(3)
    start_time = time.monotonic()
    time.sleep(12)
    report = call.forward.get_report(start_time)
    print(f"{load=} on_time_ratio={report.on_time_ratio:.3f} gap_ms={report.gap_ms}")
    print(server.run_script("tc -s qdisc show dev eth0"), os.getloadavg())
    assert report.on_time_ratio >= 0.9


@pytest.mark.parametrize("load", ["files", "calls"])
def test_call_keeps_its_share(lab, tmp_path, load):
    check_call_beside_load(lab, tmp_path, load, is_limited=True)
