"""An application that takes frames every 20 ms misses half of the fallbacks (regression).

Alice's Wi-Fi uplink loses 5% of its packets, and each frame's fallback also travels over LTE.
Bob's application calls `receive_frame` once per frame interval, as a playout loop does.

Expected: fallbacks that arrived in time replace the lost frames. Cause: ReorderBuffer
releases a fallback only 8 ms before it expires (kFallbackReleaseLead), whereas other held
frames get kReleaseLead, one frame interval.
"""

import time
from dataclasses import replace

import calls_support
from calls_support import add_agent, connect_call, summarize_stream

from lab import LTE, WIFI, Direction

POLLING_CODE = """
def poll_frames(call, interval_s):
    while True:
        time.sleep(interval_s)
        receive_frames(call)
COMMANDS["poll"] = lambda **options: threading.Thread(target=poll_frames, kwargs=options, daemon=True).start()
write_event("ready")"""  # noqa: E501


def check_fallbacks(lab, fleet, tmp_path, monkeypatch, interval_s):
    alice = add_agent(
        fleet, "alice", wifi=lab.add_wifi(), lte=lab.add_lte(profile=replace(LTE, delay_ms=20))
    )
    source = calls_support.AGENT_PATH.read_text().replace("receive_frames(event.call)", "pass")
    (tmp_path / "agent.py").write_text(source.replace('write_event("ready")', POLLING_CODE))
    monkeypatch.setattr(calls_support, "AGENT_PATH", tmp_path / "agent.py")
    bob = add_agent(fleet, "bob", wifi=lab.add_wifi(profile=replace(WIFI, delay_ms=40)))
    alice_call, bob_call = connect_call(alice, bob, talk={"fallback_size": 20})
    bob.run_command("poll", call=bob_call, interval_s=interval_s)
    time.sleep(3)
    start_time = alice.phone.wifi.set_profile(replace(WIFI, loss_ratio=0.05), Direction.UPLINK)
    time.sleep(20.5)
    summary = summarize_stream(alice, alice_call, bob, bob_call, start_time, start_time + 20)
    fallback_count = len(bob.get_events("received", is_fallback=True))
    missed_count = summary["sent_count"] - summary["delivered_count"]
    print(f"missed_count {missed_count} fallback_count {fallback_count}")
    assert missed_count <= fallback_count / 2


def test_application_that_polls_every_20_ms(lab, fleet, tmp_path, monkeypatch):
    check_fallbacks(lab, fleet, tmp_path, monkeypatch, interval_s=0.0203)


def test_control_application_that_polls_every_2_ms(lab, fleet, tmp_path, monkeypatch):
    check_fallbacks(lab, fleet, tmp_path, monkeypatch, interval_s=0.002)
