"""A revocation ends a running `send`."""

import pytest


@pytest.mark.parametrize("revoked_name", ["bob", "alice"])
def test_send_fails_with_the_reason_revoked(lab, fleet, tmp_path, revoked_name):
    alice, bob = (fleet.add_phone(name, wifi=lab.add_wifi()) for name in ("alice", "bob"))
    source = tmp_path / "video.bin"
    with source.open("wb") as file:
        file.truncate(500_000_000)
    send = alice.start_transfer(bob, source)
    send.wait_for_event("transfer_started")
    fleet.run_command("revoke", revoked_name)

    assert send.wait_for_exit(90) == 1
    assert send.events[-1]["reason"] == "revoked"
    assert bob.process.get_events("file_received") == []
