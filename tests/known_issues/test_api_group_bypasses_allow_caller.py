"""`up --live --allow-caller alice` sends its microphone to a device that it declines.

The error text of `up` says: "name each device that may open the microphone".

Expected: carol, whom no `--allow-caller` matches, gets none of bob's microphone.
"""

import numpy as np
import pytest
from clients_support import (
    SAMPLE_RATE,
    TONE_AMPLITUDE,
    add_phones,
    measure_tone_duration_s,
    start_up,
)

pytestmark = pytest.mark.xfail(reason="api-1")

FREQUENCY_HZ = 400


def measure_audio_at_carol_s(lab, fleet, tmp_path, monkeypatch, members):
    times = np.arange(20 * SAMPLE_RATE) / SAMPLE_RATE
    samples = TONE_AMPLITUDE * np.sin(2 * np.pi * FREQUENCY_HZ * times)
    samples.astype(np.float32).tofile(tmp_path / "room.raw")
    (tmp_path / "alsa.conf").write_text(
        "pcm.default { type null }\n"
        f'pcm.room {{ type file; slave.pcm default; file "/dev/null"; infile "{tmp_path}/room.raw" }}\n'  # noqa: E501
    )
    monkeypatch.setenv("ALSA_CONFIG_PATH", str(tmp_path / "alsa.conf"))
    alice, bob, carol = add_phones(lab, fleet, "alice", "bob", "carol")
    start_up(bob, "--microphone", "room", "--allow-caller", "alice")
    carol_up = start_up(carol, "--record-dir", tmp_path / "calls")
    assert carol.start_command("call", "bob", "--silent").wait_for_exit() == 1
    alice.run_command("call", *members, "--output", tmp_path / "alice.wav", "--duration", 3)
    assert measure_tone_duration_s(tmp_path / "alice.wav", FREQUENCY_HZ) > 2
    carol_up.terminate()
    return measure_tone_duration_s(tmp_path / "calls" / "alice-1.wav", FREQUENCY_HZ)


def test_declined_device_gets_no_microphone_audio(lab, fleet, tmp_path, monkeypatch):
    assert measure_audio_at_carol_s(lab, fleet, tmp_path, monkeypatch, ["bob", "carol"]) == 0
