"""Elastic calls fail over at their maximum bitrate, and the resulting queue silences all for 0.8
s.

12 talking phones, with one elastic call each (8 to 32 kbit/s), lose their Wi-Fi silently.
Their tower has 450 kbit/s, and all calls together need 260 at the minimum bitrate.

Expected: the calls restart at the minimum bitrate, and audio resumes within 300 ms.
"""

import pytest
from storm_support import MAX_GAP_MS, Crew, get_max_gap_ms

pytestmark = pytest.mark.xfail(reason="storm-7")

DURATION_S = 3.5


def measure_gap_ms(lab, fleet, max_bitrate):
    crew = Crew(lab, fleet, 12, dispatcher_count=4)
    streams = crew.open_dispatcher_calls(1, bitrates=(8000, max_bitrate))
    crew.limit_backhaul(0.45)
    crew.talk_until_failure(streams, DURATION_S)
    failure_time = crew.wifi.fail()
    crew.collect_results(failure_time, (0, 0.1, 0.2, 0.3, 0.5, 1, 2, DURATION_S))
    return get_max_gap_ms(streams, failure_time - 0.2, failure_time + DURATION_S)


def test_calls_at_maximum_bitrate_fail_over(lab, fleet):
    assert measure_gap_ms(lab, fleet, max_bitrate=32000) <= MAX_GAP_MS
