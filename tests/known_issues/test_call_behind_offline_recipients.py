"""An emergency call fails because files for other, offline phones have just been queued.

Expected (C12): a call connects if its callee is reachable for 9 of the call's 10 s.
"""

import time

import pytest
from groups_support import Application, add_application

from lab import wait_until
from lab.fleet import Phone

RECIPIENT_COUNT = 100
CALLEE_OUTAGE_S = 1


def add_dispatcher(lab, fleet):
    phone = Phone(lab.sandbox, "dispatcher", fleet.directory / "devices" / "dispatcher")
    phone.add_links(wifi=lab.add_wifi(), lte=None, mesh=None, wired=None)
    fleet.run_command("enroll", "--emergency", phone.name)
    return Application(phone)


@pytest.mark.parametrize("file_count", [0, RECIPIENT_COUNT])
def test_emergency_call_connects_after_a_brief_outage_of_the_callee(
    lab, fleet, tmp_path, file_count
):
    dispatcher = add_dispatcher(lab, fleet)
    callee = add_application(fleet, "callee", lte=lab.add_lte())
    names = [f"offline{index}" for index in range(file_count)]
    for name in names:
        fleet.add_phone(name, wired=lab.internet).process.terminate()
    path = tmp_path / "order.txt"
    path.write_text("Meet at the bridge.\n")
    for name in names:
        dispatcher.run_request("send_file", peer=name, path=str(path))
    time.sleep(0.3)

    start_time = callee.phone.lte.fail()
    call = dispatcher.run_request("open_call", peer=callee.name, priority="emergency")
    time.sleep(CALLEE_OUTAGE_S)
    callee.phone.lte.restore()
    event, *_ = wait_until(
        lambda: (
            dispatcher.get_events("CallConnected", call=call)
            or dispatcher.get_events("CallClosed", call=call)
        ),
        "the call to connect or close",
        timeout_s=45,
    )
    print(f"{event['event']} after {event['time'] - start_time:.1f} s")
    assert event["event"] == "CallConnected", event
    assert event["time"] - start_time < CALLEE_OUTAGE_S + 2
