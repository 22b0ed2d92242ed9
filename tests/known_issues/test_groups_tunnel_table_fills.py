"""Short mesh outages in a group call fill every phone's tunnel table, which blocks gateways for
30 s.

Expected: a phone without an uplink at once gets a link through a crewmate, and a held call
continues when a path returns.
"""

import time

import pytest
from groups_support import Application, add_application, is_true_within, open_group

pytestmark = pytest.mark.xfail(reason="groups-6")

CREW_SIZE = 10
RECOVERY_TIMEOUT_S = 6


def add_mesh_phones(fleet, mesh, count):
    phones = [fleet.add_phone(f"crew{index}", mesh=mesh, start=False) for index in range(count)]
    crew = [Application(phone, wait_for=None) for phone in phones]
    for member in crew:
        member.wait_for_event("ready")
    return crew


def run_outages(lab, fleet, is_crew_in_call):
    mesh = lab.add_mesh()
    gateway = add_application(fleet, "gateway", mesh=mesh, lte=lab.add_lte())
    remote = add_application(fleet, "remote", wired=lab.internet)
    speaker, *others = add_mesh_phones(fleet, mesh, CREW_SIZE - 1)
    for member in (speaker, *others):
        member.wait_for_event("Registered")
    calls = open_group(remote, [speaker, gateway, *others] if is_crew_in_call else [speaker])
    for member in (remote, speaker):
        member.run_request("start_talking", calls[member.name])
    time.sleep(3)

    for outage_s in [0.3, 0.5, 0.7] * 4:
        speaker.phone.mesh.fail()
        time.sleep(outage_s)
        return_time = speaker.phone.mesh.restore()
        is_true_within(lambda: remote.get_frames(speaker, return_time), 2 * RECOVERY_TIMEOUT_S)  # noqa: B023
        delay_s = time.monotonic() - return_time
        assert delay_s < RECOVERY_TIMEOUT_S, f"no audio for {delay_s:.1f} s after {outage_s=}"
        time.sleep(2)


def test_audio_through_a_gateway_resumes_after_short_mesh_outages(lab, fleet):
    run_outages(lab, fleet, is_crew_in_call=True)


def run_new_uplink(lab, fleet, outage_count):
    speaker, *others, gateway = crew = add_mesh_phones(fleet, lab.add_mesh(), 8)
    calls = open_group(speaker, [*others, gateway])
    speaker.run_request("start_talking", calls[speaker.name])
    time.sleep(5)
    speaker.phone.mesh.flap(down_s=0.2, up_s=2, count=outage_count)

    start_time = time.monotonic()
    gateway.phone.add_link("lte0", lab.add_lte())
    is_true_within(
        lambda: all(member.get_events("Registered") for member in crew), 2 * RECOVERY_TIMEOUT_S
    )
    delay_s = time.monotonic() - start_time
    assert delay_s < RECOVERY_TIMEOUT_S, f"not all phones registered for {delay_s:.1f} s"


def test_crew_registers_through_a_new_uplink_after_short_mesh_outages(lab, fleet):
    run_new_uplink(lab, fleet, outage_count=4)
