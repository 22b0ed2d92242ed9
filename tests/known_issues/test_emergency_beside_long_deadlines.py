"""Low-priority calls with a long deadline keep no queue that silences an emergency call.

Dispatchers talk to 12 phones, which move to a tower of 450 kbit/s with room for about ten of
the streams. One call is an emergency call with the default deadline. The others have low
priority and a deadline of 600 ms.

Expected: low-priority talkspurts are refused, and the emergency call has no gap over 3 s,
twice the documented 1.5 s until a refusal.
"""

import pytest
from storm_support import Crew, get_max_gap_ms, open_call

DURATION_S = 30
MAX_EMERGENCY_GAP_MS = 3000


def measure_emergency_gap_ms(lab, fleet, low_priority_deadline_ms):
    crew = Crew(lab, fleet, 12, dispatcher_count=4)
    calls = [
        open_call(crew.members[0], crew.dispatchers[0], "emergency"),
        *crew.open_dispatcher_calls(
            1, crew.members[1:], priority="low", deadline_ms=low_priority_deadline_ms
        ),
    ]
    streams = [call.get_reverse() for call in calls]
    crew.limit_backhaul(0.45)
    crew.talk_until_failure(streams, DURATION_S)
    failure_time = crew.wifi.fail()
    crew.collect_results(failure_time, (0, 2, 10, DURATION_S))
    print(
        "RESULT refusals:",
        crew.count_refusals(failure_time),
        "frames delivered by low-priority calls:",
        [stream.summarize_frames(failure_time)["delivered_count"] for stream in streams[1:]],
    )
    return get_max_gap_ms(streams[:1], failure_time, failure_time + DURATION_S)


@pytest.mark.xfail(reason="switch-8")
def test_emergency_call_survives_beside_long_deadlines(lab, fleet):
    assert (
        measure_emergency_gap_ms(lab, fleet, low_priority_deadline_ms=600) <= MAX_EMERGENCY_GAP_MS
    )
