"""With two callers in a crew, FORWARD gets each datagram of a member on `up` twice."""

import time

import pytest
from clients_support import add_phones, start_python, start_up

pytestmark = pytest.mark.xfail(reason="clifix-5")

BRIDGE = ("--udp-bridge", "127.0.0.1:5004=127.0.0.1:5006")
SENDER = """
    import socket
    sender = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    for index in range(100):
        sender.sendto(b"%040d" % index, ("127.0.0.1", 5004))
        time.sleep(0.02)
"""
RECEIVER = """
    import socket
    receiver = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    receiver.bind(("127.0.0.1", 5006))
    report_event("bound")
    indexes = [int(receiver.recv(100))]
    receiver.settimeout(1)
    try:
        while True:
            indexes.append(int(receiver.recv(100)))
    except TimeoutError:
        report_event("received", indexes=indexes)
"""


def check_delivery(lab, fleet, *, has_second_caller):
    alice, bob, carol, dave = add_phones(lab, fleet, "alice", "bob", "carol", "dave")
    start_up(dave, *BRIDGE)
    start_up(alice)
    start_up(carol, *BRIDGE)
    start_up(bob)
    receiver = start_python(dave, RECEIVER)
    receiver.wait_for_event("bound")
    alice.start_command("call", "bob", "carol", "dave", *BRIDGE).wait_for_event("call_connected")
    if has_second_caller:
        bob.start_command("call", "alice", "carol", "dave", *BRIDGE).wait_for_event(
            "call_connected"
        )
    time.sleep(1.5)
    start_python(carol, SENDER)
    indexes = receiver.wait_for_event("received")["indexes"]
    assert len(indexes) == len(set(indexes)) > 50


def test_datagram_is_forwarded_once(lab, fleet):
    check_delivery(lab, fleet, has_second_caller=True)
