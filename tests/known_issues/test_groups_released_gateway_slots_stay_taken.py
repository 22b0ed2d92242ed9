"""A gateway that serves nobody refuses a phone for up to 60 s after 16 others have released it.

Expected: phones release a gateway after 10 s without need, a gateway serves 16 phones, and a
phone without an uplink gets a link through it at once.
"""

import time

import pytest
from groups_support import is_true_within

from lab import wait_until

pytestmark = pytest.mark.xfail(reason="groups-18")

REGISTRATION_TIMEOUT_S = 8


def has_gateway_link(phone):
    return any(link["name"] == "via-gateway" for link in phone.run_command("status")["links"])


def run_release(lab, fleet, client_count):
    mesh, tower = lab.add_mesh(), lab.add_lte()
    fleet.add_phone("gateway", mesh=mesh, wifi=lab.add_wifi())
    crew = [
        fleet.add_phone(f"crew{index}", mesh=mesh, start=False) for index in range(client_count)
    ]
    alice = fleet.add_phone("alice", mesh=mesh, start=False)
    for phone in crew:
        phone.start("--no-gateway")
    for phone in crew:
        phone.add_link("lte0", tower)
    time.sleep(10)
    wait_until(lambda: not any(map(has_gateway_link, crew)), "the release of the gateway")

    start_time = time.monotonic()
    alice.start(wait_for="ready")
    is_true_within(lambda: alice.process.get_events("registered"), 70)
    delay_s = time.monotonic() - start_time
    assert delay_s < REGISTRATION_TIMEOUT_S, f"alice registered after {delay_s:.1f} s"


def test_gateway_serves_a_phone_after_16_have_released_it(lab, fleet):
    run_release(lab, fleet, client_count=16)
