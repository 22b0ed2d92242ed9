"""`call --input` to a group exits with 0 although no member could open its media."""

import pytest

from tests.support.audio_signals import write_tone

pytestmark = pytest.mark.xfail(reason="api6-5")


def test_group_call_fails_if_no_member_can_record(alice, bob, carol, tmp_path):
    for device in (bob, carol):
        directory = tmp_path / f"{device.name}-recordings"
        device.start_up("--record-dir", directory)
        directory.rmdir()
    message = write_tone(tmp_path / "message.wav", 400, 1)
    assert alice.start_command("call", "bob", "carol", "--input", message).wait_for_exit(40) == 1
