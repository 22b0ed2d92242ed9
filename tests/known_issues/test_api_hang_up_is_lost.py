"""One lost datagram turns a hang-up into a 39 s hold and a failed call at the peer.

Expected: the peer's call closes with `peer_close`, as it does if the caller runs `up`.
"""

import signal
import time

import pytest
from clients_support import start_up

pytestmark = pytest.mark.xfail(reason="api-2")

LOSS_BURST_S = 0.1


def get_close_reason(lab, fleet, *, runs_up, has_loss):
    alice, bob = (fleet.add_phone(n, lte=lab.add_lte(), start=False) for n in ("alice", "bob"))
    callee = start_up(bob)
    if runs_up:
        start_up(alice)
    caller = alice.start_command("call", "bob", "--silent")
    caller.wait_for_event("call_connected")
    time.sleep(2)
    if has_loss:
        alice.lte.fail()
    caller.send_signal(signal.SIGINT)
    time.sleep(LOSS_BURST_S)
    alice.lte.restore()
    assert caller.wait_for_exit() == 0
    return callee.wait_for_event("call_closed", timeout_s=50)["reason"]


def test_hang_up_survives_a_loss_burst(lab, fleet):
    assert get_close_reason(lab, fleet, runs_up=False, has_loss=True) == "peer_close"
