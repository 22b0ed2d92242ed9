"""One slow peer lowers the bitrate of a device's other calls.

A dispatcher talks with bob and with carol. Only carol's link falls to 32 kbit/s.

Expected: the dispatcher's target bitrate toward bob stays at 32,000 bit/s.
"""

import time
from dataclasses import replace

import pytest
from calls_support import add_agent, connect_call, summarize_stream

from lab import LTE

pytestmark = pytest.mark.xfail(reason="calls-7")

MIN_BITRATE, MAX_BITRATE = 8_000, 32_000


def check_bitrate_toward_bob(lab, fleet, carol_rate_mbit_s):
    dispatcher = add_agent(fleet, "dispatcher", wired=lab.internet)
    bob, carol = (add_agent(fleet, name, lte=lab.add_lte()) for name in ("bob", "carol"))
    call_ids = {}
    for peer in (bob, carol):
        call_ids[peer] = connect_call(
            dispatcher, peer, talk={"size": 0}, min_bitrate=MIN_BITRATE, max_bitrate=MAX_BITRATE
        )
        peer.run_command("start_talking", call=call_ids[peer][1], size=0)
    time.sleep(3)
    start_time = carol.phone.lte.set_profile(replace(LTE, rate_mbit_s=carol_rate_mbit_s))
    time.sleep(25)
    summary = summarize_stream(dispatcher, call_ids[bob][0], bob, call_ids[bob][1], start_time)
    print(summary)
    assert summary["mean_bitrate"] >= 0.85 * MAX_BITRATE, summary


def test_slow_peer_does_not_lower_bitrate_of_other_call(lab, fleet):
    check_bitrate_toward_bob(lab, fleet, carol_rate_mbit_s=0.032)
