"""On a full link with a short queue, hardly any talkspurt is refused and the link never
recovers.

12 talking phones move to a tower of 200 kbit/s, which has room for about eight of them at the
minimum bitrate. One call is an emergency call, and the others have low priority. The tower's
queue holds 25 ms.

Expected: low-priority talkspurts are refused, so that from 4 s after the move the phones
offer at most 1.3 times the link's rate. With a queue of 300 ms, they offer 0.97 times.
"""

import pytest
from storm_support import ELASTIC_BITRATES, Crew, get_delivered_ratio, open_call

pytestmark = pytest.mark.xfail(reason="storm-5")

DURATION_S = 24
LINK_RATE_KBIT_S = 200
MAX_LOAD_RATIO = 1.3


def measure_load_ratio(lab, fleet, queue_ms):
    """Return the rate that the phones offer to the uplink from 4 s after the move, over the link's
    rate.
    """
    crew = Crew(lab, fleet, 12, dispatcher_count=4)
    streams = [
        open_call(crew.members[0], crew.dispatchers[0], "emergency", ELASTIC_BITRATES),
        *crew.open_dispatcher_calls(1, crew.members[1:], priority="low", bitrates=ELASTIC_BITRATES),
    ]
    crew.limit_backhaul(LINK_RATE_KBIT_S / 1000, queue_ms)
    crew.talk_until_failure(streams, DURATION_S)
    failure_time = crew.wifi.fail()
    crew.collect_results(failure_time, (0, 4, 14, DURATION_S))
    interval = (failure_time + 4, failure_time + DURATION_S)
    load_ratio = crew.capture.get_rates_kbit_s(*interval)["total"] / LINK_RATE_KBIT_S
    print(
        f"RESULT load ratio {load_ratio:.2f}, {crew.count_refusals(failure_time)} refusals,",
        f"emergency frames delivered: {get_delivered_ratio(streams[0], *interval):.2f}",
    )
    return load_ratio


def test_refusals_end_the_overload_of_a_short_queue(lab, fleet):
    assert measure_load_ratio(lab, fleet, queue_ms=25) <= MAX_LOAD_RATIO
