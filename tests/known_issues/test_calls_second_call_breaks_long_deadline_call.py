"""A silent call with the default deadline makes a long-deadline call lose frames.

The path takes 305 ms one way, with no queue or loss, and carries a call with a deadline of
360 ms. A second call to the same peer is opened with the default options, and sends nothing.

Expected: the first call keeps every frame. Its lease allows 300 ms plus two RTTs
(docs/paths.md).
"""

import time
from dataclasses import replace

import pytest
from calls_support import add_agent, connect_call, summarize_stream

from lab import LTE

pytestmark = pytest.mark.xfail(reason="calls-12")

LONG_DEADLINE_S = 0.36


def check_first_call(lab, fleet, second_deadline_s):
    alice = add_agent(fleet, "alice", lte=lab.add_lte(profile=replace(LTE, delay_ms=280)))
    bob = add_agent(fleet, "bob", lte=lab.add_lte())
    alice_call, bob_call = connect_call(alice, bob, talk={}, deadline_s=LONG_DEADLINE_S)
    time.sleep(5)
    connect_call(alice, bob, deadline_s=second_deadline_s)
    start_time = time.monotonic()
    time.sleep(16)
    summary = summarize_stream(alice, alice_call, bob, bob_call, start_time, start_time + 15)
    print(summary, alice.describe_call_events(start_time))
    assert summary["delivered_count"] >= 0.98 * summary["sent_count"], summary


def test_silent_call_with_default_deadline_does_not_affect_other_call(lab, fleet):
    check_first_call(lab, fleet, second_deadline_s=0.11)
