"""An emergency call loses far more audio than the low-priority calls that fill its link.

12 talking phones with fixed frames lose their Wi-Fi silently. Their tower has 600 kbit/s, and
the voice needs 550. Eleven have low-priority calls to wired dispatchers (27 ms one way). One
has an emergency call to a phone on another tower (76 ms one way).

Expected: the emergency call resumes within 300 ms. docs/rate-control.md says that emergency
calls never yield.
"""

import pytest
from storm_support import MAX_GAP_MS, Agent, Crew, get_max_gap_ms, open_call, wait_for_registrations

from lab import LinkProfile

pytestmark = pytest.mark.xfail(reason="storm-10")

DURATION_S = 12


def measure_emergency_gap_ms(lab, fleet, peer_delay_ms, talker_count=12):
    crew = Crew(lab, fleet, 12, dispatcher_count=4)
    peer = Agent(
        fleet,
        "doctor",
        lte=lab.add_lte(profile=LinkProfile(delay_ms=peer_delay_ms, rate_mbit_s=10)),
    )
    crew.agents.append(peer)
    wait_for_registrations([peer])
    streams = [
        open_call(crew.members[0], peer, "emergency"),
        *crew.open_dispatcher_calls(1, crew.members[1:], priority="low"),
    ][:talker_count]
    crew.limit_backhaul(0.6)
    crew.talk_until_failure(streams, DURATION_S)
    failure_time = crew.wifi.fail()
    crew.collect_results(failure_time, (0, 0.25, 1, 2, DURATION_S))
    interval = (failure_time - 0.2, failure_time + DURATION_S)
    print(
        f"RESULT {crew.count_refusals(failure_time)} refusals; gaps of the low-priority calls in ms:",  # noqa: E501
        [stream.summarize_frames(*interval)["gap_ms"] for stream in streams[1:]],
    )
    return get_max_gap_ms(streams[:1], *interval)


def test_emergency_call_on_slower_path_resumes(lab, fleet):
    assert measure_emergency_gap_ms(lab, fleet, peer_delay_ms=50) <= MAX_GAP_MS
