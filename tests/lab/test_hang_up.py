"""A command that exits after its hang-up repeats the hang-up until the peer has it."""

import signal
import time


def test_hang_up_of_an_exiting_command_survives_a_loss_burst(lab, fleet):
    alice = fleet.add_phone("alice", lte=lab.add_lte(), start=False)
    bob = fleet.add_phone("bob", lte=lab.add_lte())
    caller = alice.start_command("call", "bob", "--silent")
    caller.wait_for_event("call_connected")
    alice.lte.fail()
    caller.send_signal(signal.SIGINT)
    time.sleep(0.1)
    alice.lte.restore()
    assert caller.wait_for_exit() == 0
    assert bob.process.wait_for_event("call_closed", timeout_s=50)["reason"] == "peer_close"
