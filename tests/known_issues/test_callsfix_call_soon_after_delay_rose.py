"""A call that starts just after a link became slower loses its first 10 s (regression).

The delay of alice's LTE link rises from 25 ms to 58 ms in both directions, as after a change
of the radio technology. She then calls. The path takes 84 ms each way, with no queue, jitter
or loss.

Expected: frames are delivered from 3 s on.
"""

import time
from dataclasses import replace

import pytest
from calls_support import add_agent, connect_call, summarize_stream

from lab import LTE

pytestmark = pytest.mark.xfail(reason="callsfix-2")

DELAY_MS = 58


def check_call(lab, fleet, initial_delay_ms):
    alice = add_agent(
        fleet, "alice", lte=lab.add_lte(profile=replace(LTE, delay_ms=initial_delay_ms))
    )
    bob = add_agent(fleet, "bob", lte=lab.add_lte())
    time.sleep(1)
    alice.phone.lte.set_profile(replace(LTE, delay_ms=DELAY_MS))
    alice_call, bob_call = connect_call(alice, bob)
    start_time = time.monotonic()
    alice.run_command("start_talking", call=alice_call, frame_count=400)
    time.sleep(8.5)
    summary = summarize_stream(alice, alice_call, bob, bob_call, start_time + 3)
    print(summary)
    assert summary["delivered_count"] >= 0.9 * summary["sent_count"], summary


def test_call_just_after_delay_rose(lab, fleet):
    check_call(lab, fleet, initial_delay_ms=25)
