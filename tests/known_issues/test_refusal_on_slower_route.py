"""A route that becomes slower and loses packets resembles a full queue."""

import time
from dataclasses import replace

import pytest
from calls_support import add_agent, connect_call

from lab import WIFI

pytestmark = pytest.mark.xfail(reason="core5-8")


def test_idle_slower_route_refuses_no_talkspurt(lab, fleet):
    profile = replace(WIFI, loss_ratio=0.01)
    speakers = []
    for index in range(4):
        speaker = add_agent(fleet, f"speaker{index}", wifi=lab.add_wifi(profile=profile))
        listener = add_agent(fleet, f"listener{index}", wired=lab.internet)
        call, _ = connect_call(speaker, listener, deadline_s=0.4, priority="low")
        speaker.run_command("start_talking", call=call)
        speakers.append(speaker)
    time.sleep(3)
    start_time = time.monotonic()
    for speaker in speakers:
        speaker.phone.wifi.set_profile(replace(profile, delay_ms=profile.delay_ms + 100))
    time.sleep(6)
    names = [event[1] for speaker in speakers for event in speaker.describe_call_events(start_time)]
    assert "TalkspurtRefused" not in names
