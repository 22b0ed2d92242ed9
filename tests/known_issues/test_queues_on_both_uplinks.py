"""A call that starts while both phones' uplinks have a queue can deliver late frames."""

import time
from dataclasses import replace

import pytest
from calls_support import add_agent, connect_call

from lab import LTE, Direction, Fleet, LinkProfile

pytestmark = pytest.mark.xfail(reason="fix14-4")


def make_profile(delay_ms):
    return replace(LTE, delay_ms=delay_ms)


def set_uplink_delays(agent, lte_ms, wifi_ms):
    agent.phone.lte.set_profile(make_profile(lte_ms), Direction.UPLINK)
    agent.phone.wifi.set_profile(make_profile(wifi_ms), Direction.UPLINK)


@pytest.mark.parametrize("_repetition", range(2))
def test_no_frame_is_late(lab, _repetition):
    fleet = Fleet(lab)
    fleet.servers[1].wired.set_profile(LinkProfile(delay_ms=20))
    fleet.start_servers()
    alice, bob = (
        add_agent(
            fleet,
            name,
            lte=lab.add_lte(profile=make_profile(lte_ms)),
            wifi=lab.add_wifi(profile=make_profile(wifi_ms)),
        )
        for name, lte_ms, wifi_ms in (("alice", 29, 4), ("bob", 20, 15))
    )
    time.sleep(2)
    set_uplink_delays(bob, 119, 90)
    time.sleep(2.2)
    set_uplink_delays(alice, 97, 98)
    time.sleep(0.85)
    _, bob_call = connect_call(alice, bob, talk={})
    bob.run_command("start_talking", call=bob_call)
    time.sleep(0.2)
    set_uplink_delays(bob, 130, 90)
    time.sleep(2)
    set_uplink_delays(bob, 20, 90)
    time.sleep(6)
    frames = bob.get_events("received")
    time.sleep(0.1)
    send_times = {frame["index"]: frame["time"] for frame in alice.get_events("sent")}
    assert max(frame["request_time"] - send_times[frame["index"]] for frame in frames) <= 0.111
