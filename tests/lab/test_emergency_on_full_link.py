"""An emergency call survives when a crew moves onto a full shared link.

Eight talking phones lose Wi-Fi at once and move to one tower whose backhaul is too small for
all.

Expected: low-priority talkspurts are refused until the emergency call is on time.
"""

import time

from lab import LinkProfile, Phone
from tests.known_issues.history_support import Application, measure_delivery, start_application

PHONE_COUNT = 8
MIN_DELIVERED_RATIO = 0.9


def measure_emergency_call(lab, fleet, backhaul_mbit_s):
    wifi, tower = lab.add_wifi(), lab.add_lte()
    tower.set_backhaul_profile(LinkProfile(rate_mbit_s=backhaul_mbit_s))
    dispatcher = start_application(fleet, "dispatcher", wired=lab.internet)
    phone = Phone(lab.sandbox, "medic", fleet.directory / "devices" / "medic")
    phone.add_links(wifi=wifi, lte=tower, mesh=None, wired=None)
    fleet.run_command("enroll", "medic", "--emergency")
    medic = Application(phone)
    crew = [
        start_application(fleet, f"crew{index}", wifi=wifi, lte=tower)
        for index in range(PHONE_COUNT - 1)
    ]
    for member in (medic, *crew):
        priority = "emergency" if member is medic else "low"
        member.open_call(dispatcher, member.name, priority=priority)
        member.start_talking(member.name)
    time.sleep(3)

    failure_time = wifi.fail()
    time.sleep(15.5)
    print(report := measure_delivery(medic, dispatcher, failure_time + 2, label="medic"))
    return report


def test_emergency_call_survives_on_a_full_link(lab, fleet):
    assert measure_emergency_call(lab, fleet, 0.25).delivered_ratio >= MIN_DELIVERED_RATIO
