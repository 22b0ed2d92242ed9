"""Opens the files that each release wrote, and checks that their contents are used."""

import pytest

from lab import Lab, wait_until
from tests.stored_formats.scenario import (
    DELIVERED_PATH,
    FIXTURE_DIRECTORY,
    QUEUED_PATH,
    RECEIVE_DIRECTORY,
    SOURCE_CONTENTS,
    SOURCE_PATH,
    STREAM_CONTENTS,
    Scenario,
)

FIXTURE_NAMES = sorted(path.name for path in FIXTURE_DIRECTORY.iterdir())
DATABASE_FIXTURE_NAMES = FIXTURE_NAMES[FIXTURE_NAMES.index("0.4.0.tar.xz") :]
"""Only these have a queued and a delivered file."""


@pytest.fixture
def scenario(tmp_path):
    with Lab(tmp_path) as lab:
        yield Scenario(lab)


@pytest.fixture(params=FIXTURE_NAMES)
def expected(request, scenario):
    return scenario.restore_fixture(FIXTURE_DIRECTORY / request.param)


def test_fleet_directory_issues_certificates_that_servers_accept(scenario, expected):
    assert scenario.list_devices() == expected["devices"]
    scenario.fleet.start_servers()
    scenario.fleet.add_phone("dave", wifi=scenario.lab.add_wifi())


def test_registry_returns_stored_record(scenario, expected):
    scenario.fleet.start_servers()
    scenario.alice.start()
    record = scenario.alice.run_command("lookup", "bob")
    assert record["version"] == expected["lookup"]["version"]
    assert record["candidates"] == expected["lookup"]["candidates"]


def test_cached_certificate_connects_call_without_servers(scenario, expected):
    scenario.bob.add_link("eth0", scenario.lab.internet)
    scenario.bob.start("--port=4000", wait_for="ready")
    scenario.alice.start(f"--peer-address=bob={scenario.bob.wired.ipv4}:4000", wait_for="ready")
    scenario.alice.start_call(scenario.bob).wait_for_audio()


def test_transfer_resumes_from_stored_offset(scenario, expected):
    scenario.fleet.start_servers()
    scenario.bob.start()
    # Only the sender's stored record can resume a transfer, since `send` is not run again.
    scenario.alice.start()
    scenario.bob.process.wait_for_event("file_received")
    assert scenario.alice.wifi.get_counters().sent_bytes < len(SOURCE_CONTENTS)
    received = scenario.bob.run_script(f"cat {RECEIVE_DIRECTORY / SOURCE_PATH.name}")
    assert received == SOURCE_CONTENTS


@pytest.mark.parametrize("expected", DATABASE_FIXTURE_NAMES, indirect=True)
def test_queued_file_arrives_and_delivered_file_makes_no_second_copy(scenario, expected):
    scenario.fleet.start_servers()
    scenario.bob.start()
    scenario.alice.start()
    scenario.alice.process.wait_for_event("file_received")
    assert scenario.alice.run_script(f"cat {RECEIVE_DIRECTORY / QUEUED_PATH.name}") == "queued\n"
    scenario.alice.start_transfer(scenario.bob, DELIVERED_PATH).wait_for_success()
    assert scenario.bob.run_script(f"cat {RECEIVE_DIRECTORY}/delivered*") == "delivered\n"


def test_revocation_lasts(scenario, expected):
    scenario.fleet.start_servers()
    scenario.alice.start()
    lookup = scenario.alice.start_command("lookup", "carol")
    assert lookup.wait_for_exit() == 1
    assert "revoked" in lookup.stderr_path.read_text()


def test_stream_continues_after_its_stored_bytes(scenario, expected):
    assert scenario.run_stream_sender() == len(STREAM_CONTENTS)


def test_cached_address_of_a_moved_server_is_used_without_dns(scenario, expected):
    scenario.register_at_moved_server()


def test_relay_asks_the_devices_of_its_journal_to_bind_again(scenario, expected):
    server = scenario.moved_server
    (server.state_directory / "data" / "relay-bindings").touch()  # An old journal is ignored.
    server.wired.start_capture()
    server.start()
    wait_until(
        lambda: any(packet.payload.startswith(b"\x6a") for packet in server.wired.read_capture()),
        "a proof request",
    )


@pytest.mark.parametrize(("version", "reason"), [("0.2.0", "peer_unreachable"), ("0.3.0", None)])
def test_cancellation_while_the_receiver_is_offline_claims_only_what_is_stored(
    scenario, version, reason
):
    """A record of 0.2.0 does not say whether the last byte was sent."""
    scenario.restore_fixture(FIXTURE_DIRECTORY / f"{version}.tar.xz")
    (record_path,) = (scenario.alice.state_directory / "transfers").glob("*.transfer")
    scenario.fleet.start_servers()
    scenario.alice.start()
    cancel = scenario.alice.start_command("cancel", record_path.stem)
    assert cancel.wait_for_exit() == (1 if reason else 0)
    assert scenario.alice.process.wait_for_event("transfer_failed")["reason"] == (
        reason or "cancelled"
    )
    scenario.bob.start()
    assert scenario.bob.process.wait_for_event("transfer_failed")["reason"] == "cancelled_by_peer"
