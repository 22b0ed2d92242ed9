"""`call --output FILE.opus` exits with 0 although the disk had no room for its end.

Expected: exit status 1, as for a write error earlier in the call, or a complete recording.
"""

import subprocess

import pytest
from clients_support import SAMPLE_RATE, add_phones, read_samples, start_shell, start_up

pytestmark = pytest.mark.xfail(reason="api-6")

DURATION_S = 1.9


def check_recording(lab, fleet, tmp_path, disk_size):
    alice, bob = add_phones(lab, fleet, "alice", "bob")
    speech = tmp_path / "speech.wav"
    subprocess.run(["sox", "-n", "-r48000", "-c1", speech, "synth", "4", "pinknoise"], check=True)
    start_up(bob, "--input", speech)
    (disk := tmp_path / "disk").mkdir()
    script = (
        f"mount -t tmpfs -o size={disk_size} tmpfs {disk} || exit 99; "
        f"roamlink call bob --output {disk}/answer.opus --duration {DURATION_S}; status=$?; "
        f"cp {disk}/answer.opus {tmp_path}; exit $status"
    )
    status = start_shell(alice, f"unshare -m bash -c '{script}'").wait_for_exit()
    assert status in (0, 1)
    recorded_s = len(read_samples(tmp_path / "answer.opus")) / SAMPLE_RATE
    assert status == 1 or recorded_s > DURATION_S - 0.1
    return status


def test_truncated_recording_is_an_error(lab, fleet, tmp_path):
    check_recording(lab, fleet, tmp_path, "12k")
