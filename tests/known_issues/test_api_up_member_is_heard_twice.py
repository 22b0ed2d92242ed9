"""A crew member that runs `up --live` is played twice once two others run `call`.

docs/cli.md tells every member to run `call` with the names of the others, and
docs/group-calls.md says that `up` joins. A crew that does both, such as two callers and one
base station on `up --live`, has two groups. Nobody hangs up, which distinguishes this from
clients-4.

Expected: alice hears carol once, at the level at which she speaks.
"""

import time

import numpy as np
import pytest
from clients_support import SAMPLE_RATE, TONE_AMPLITUDE, add_phones, measure_amplitudes, start_up

pytestmark = pytest.mark.xfail(reason="api-9")

FREQUENCIES_HZ = (400, 650)


def check_level(lab, fleet, tmp_path, monkeypatch, *, has_second_caller):
    times = np.arange(20 * SAMPLE_RATE) / SAMPLE_RATE
    samples = sum(TONE_AMPLITUDE * np.sin(2 * np.pi * hz * times) for hz in FREQUENCIES_HZ)
    samples.astype(np.float32).tofile(tmp_path / "room.raw")
    (tmp_path / "alsa.conf").write_text(
        "pcm.default { type null }\n"
        f'pcm.room {{ type file; slave.pcm default; file "/dev/null"; infile "{tmp_path}/room.raw" }}\n'  # noqa: E501
    )
    monkeypatch.setenv("ALSA_CONFIG_PATH", str(tmp_path / "alsa.conf"))
    alice, bob, carol = add_phones(lab, fleet, "alice", "bob", "carol")
    start_up(carol, "--microphone", "room", "--allow-caller", "*")
    start_up(bob)
    recording = tmp_path / "alice.wav"
    caller = alice.start_command("call", "bob", "carol", "--output", recording, "--duration", 6)
    time.sleep(2)
    if has_second_caller:
        bob.start_command("call", "alice", "carol", "--silent")
    caller.wait_for_success()
    gains = [
        np.median(measure_amplitudes(recording, hz)[200:290]) / TONE_AMPLITUDE
        for hz in FREQUENCIES_HZ
    ]
    assert np.allclose(gains, 1, atol=0.15), gains


def test_member_is_heard_once(lab, fleet, tmp_path, monkeypatch):
    check_level(lab, fleet, tmp_path, monkeypatch, has_second_caller=True)
