"""The checks of one silent group call fill the fallback link and interrupt an emergency call.

32 phones in one group call, in which nobody talks, lose their Wi-Fi silently. Their tower has
800 kbit/s. The only voice is one emergency call to a dispatcher, at 22 to 55 kbit/s. The gap
is measured in the first 7 s, before any lookup (see storm_lookups_flood_fallback_link.py).

Expected: no gap over 300 ms.
"""

import time

import pytest
from storm_support import (
    ELASTIC_BITRATES,
    MAX_GAP_MS,
    Crew,
    get_max_gap_ms,
    open_call,
    open_group_call,
)

pytestmark = pytest.mark.xfail(reason="storm-8")

DURATION_S = 7


def measure_gap_ms(lab, fleet, has_group_call):
    crew = Crew(lab, fleet, 32, dispatcher_count=1)
    stream = open_call(crew.members[0], crew.dispatchers[0], "emergency", ELASTIC_BITRATES)
    if has_group_call:
        open_group_call(crew.members[0], crew.members[1:], bitrates=ELASTIC_BITRATES)
    crew.limit_backhaul(0.8)
    time.sleep(10)  # The group's initial checks end in this time.
    crew.talk_until_failure([stream], DURATION_S)
    failure_time = crew.wifi.fail()
    crew.collect_results(failure_time, [index / 2 for index in range(2 * DURATION_S + 1)])
    return get_max_gap_ms([stream], failure_time, failure_time + DURATION_S)


def test_emergency_call_continues_beside_silent_group_call(lab, fleet):
    assert measure_gap_ms(lab, fleet, has_group_call=True) <= MAX_GAP_MS
