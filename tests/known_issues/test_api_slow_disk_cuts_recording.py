"""A recording lacks its start if opening the file is slow, although every frame was on time.

Expected: all 3 s.
"""

import subprocess
from pathlib import Path

import pytest
from clients_support import add_phones, measure_tone_duration_s, start_shell, start_up, write_tone

pytestmark = pytest.mark.xfail(reason="api-10")

DURATION_S = 3


def measure_recording_s(lab, fleet, tmp_path, recorder, delay_ms):
    library = tmp_path / "slow_open.so"
    source = Path(__file__).with_name("api_slow_open.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source], check=True)
    command = f"exec env LD_PRELOAD={library} OPEN_DELAY_MS={delay_ms} roamlink"
    alice, bob = add_phones(lab, fleet, "alice", "bob")
    message = write_tone(tmp_path / "message.wav", 400, DURATION_S)
    if recorder == "call":
        start_up(bob, "--input", message)
        path = tmp_path / "answer.wav"
        start_shell(alice, f"{command} call bob --output {path} --duration 4").wait_for_success()
    else:
        callee = start_shell(bob, f"{command} up --json --record-dir {tmp_path}/calls")
        callee.wait_for_event("registered")
        alice.run_command("call", "bob", "--input", message)
        path = callee.wait_for_event("call_recorded")["path"]
    return measure_tone_duration_s(path, 400)


@pytest.mark.parametrize("recorder", ["call", "up"])
def test_recording_is_complete_on_a_slow_disk(lab, fleet, tmp_path, recorder):
    assert measure_recording_s(lab, fleet, tmp_path, recorder, delay_ms=500) > DURATION_S - 0.15
