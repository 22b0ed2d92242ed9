"""Low-priority talkspurts that alternate among a phone's calls yield to an emergency call.

16 phones move to a tower of 500 kbit/s, which has room for about ten streams. One talks in an
emergency call. Each of the others has six low-priority calls, and sends talkspurts of 1.2 s
with pauses of 0.25 s, either to its six peers in turn or always to the same one. The offered
voice is the same in both cases.

Expected: low-priority talkspurts are refused in both cases, and the emergency call delivers
most of its frames.
"""

import random
import time

from tests.known_issues.storm_support import Crew, get_delivered_ratio, open_call

DURATION_S = 36
TALKSPURT_S = 1.2
PAUSE_S = 0.25
MIN_DELIVERED_RATIO = 0.6


def measure_emergency_ratio(lab, fleet, calls_per_member):
    crew = Crew(lab, fleet, 16, dispatcher_count=6)
    stream = open_call(crew.members[0], crew.dispatchers[0], "emergency")
    calls = crew.open_dispatcher_calls(6, crew.members[1:], priority="low")
    crew.limit_backhaul(0.5)
    generator = random.Random(1)
    for member in crew.members[1:]:
        member_calls = [call for call in calls if call.sender is member][:calls_per_member]
        start_time = time.monotonic() + 6 + generator.uniform(0, TALKSPURT_S + PAUSE_S)
        for index in range(round((DURATION_S + 4) / (TALKSPURT_S + PAUSE_S))):
            member_calls[index % calls_per_member].schedule_talkspurt(
                start_time + index * (TALKSPURT_S + PAUSE_S), TALKSPURT_S
            )
    crew.talk_until_failure([stream], DURATION_S)
    failure_time = crew.wifi.fail()
    crew.collect_results(failure_time, (0, 6, 16, 26, DURATION_S))
    print("RESULT refusals:", crew.count_refusals(failure_time))
    return get_delivered_ratio(stream, failure_time + 6, failure_time + DURATION_S)


def test_emergency_call_survives_talkspurts_to_six_peers(lab, fleet):
    assert measure_emergency_ratio(lab, fleet, calls_per_member=6) >= MIN_DELIVERED_RATIO
