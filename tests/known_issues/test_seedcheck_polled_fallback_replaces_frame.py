"""An application that polls `receive_frame` gets fallback payloads in place of timely frames.

A path of 45 ms takes 75 ms for 100 ms, every 4 s, and loses nothing. Bob's application polls
every 2 ms.

Expected: no frame has `is_fallback`.
"""

import time
from dataclasses import replace

import calls_support
import pytest
from calls_support import add_agent, connect_call
from callsfix_fallback_expires_between_polls import POLLING_CODE

from lab import LTE, WIFI

pytestmark = pytest.mark.xfail(reason="seedcheck-2")

SPIKE_DELAY_MS = 35


def count_fallbacks(lab, fleet, poll_interval_s):
    alice = add_agent(
        fleet, "alice", wifi=lab.add_wifi(), lte=lab.add_lte(profile=replace(LTE, delay_ms=20))
    )
    bob = add_agent(fleet, "bob", wifi=lab.add_wifi(profile=replace(WIFI, delay_ms=40)))
    _, bob_call = connect_call(alice, bob, talk={"fallback_size": 20})
    if poll_interval_s:
        bob.run_command("poll", call=bob_call, interval_s=poll_interval_s)
    time.sleep(5)
    start_time = time.monotonic()
    for _ in range(6):
        alice.phone.wifi.set_profile(replace(WIFI, delay_ms=SPIKE_DELAY_MS))
        time.sleep(0.1)
        alice.phone.wifi.set_profile(WIFI)
        time.sleep(4)
    fallback_count = len(bob.get_events("received", start_time, is_fallback=True))
    print(
        "R fallback_count",
        poll_interval_s,
        fallback_count,
        "of",
        len(bob.get_events("received", start_time)),
    )
    return fallback_count


def test_polling_application_gets_timely_frames(lab, fleet, tmp_path, monkeypatch):
    source = calls_support.AGENT_PATH.read_text().replace("receive_frames(event.call)", "pass")
    (tmp_path / "agent.py").write_text(source.replace('write_event("ready")', POLLING_CODE))
    monkeypatch.setattr(calls_support, "AGENT_PATH", tmp_path / "agent.py")
    fallback_count = count_fallbacks(lab, fleet, poll_interval_s=0.002)
    assert fallback_count == 0, f"fallback_count {fallback_count}"
