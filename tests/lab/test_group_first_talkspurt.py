"""With servers 24 ms apart, listeners get the start of a speaker's first talkspurt."""

import dataclasses
import time

import pytest

from lab import WIRED, Fleet, Nat
from tests.known_issues.groups_support import add_application, open_group


def measure_lowest_ratio(lab, server_delay_ms):
    fleet = Fleet(lab, 6)
    for server in fleet.servers:
        server.wired.set_profile(dataclasses.replace(WIRED, delay_ms=server_delay_ms))
    fleet.start_servers()
    speaker, *listeners = (
        add_application(fleet, f"phone{index}", lte=lab.add_lte(Nat.SYMMETRIC))
        for index in range(7)
    )
    calls = open_group(speaker, listeners)
    time.sleep(3)
    start_time = time.monotonic()
    speaker.run_request("start_talking", calls[speaker.name])
    time.sleep(2)
    return min(each.get_delivery_ratio(speaker, start_time, start_time + 1) for each in listeners)


@pytest.mark.xfail(reason="switch-10", raises=AssertionError)
def test_first_second_is_delivered_through_distant_relays(lab):
    assert measure_lowest_ratio(lab, server_delay_ms=12) >= 0.9
