"""The peer misses the first 0.2 to 0.4 s of `--input`, on lossless paths that meet the deadline.

Expected: a path of up to 94 ms one way carries a call, and each peer hears the file from its
start.
"""

import pytest
from clients_support import add_phones, measure_tone_duration_s, start_up, write_tone

from lab import LinkProfile, Nat

pytestmark = pytest.mark.xfail(reason="clients-26")

FREQUENCY_HZ = 400
DURATION_S = 2
MIN_RECORDED_DURATION_S = 1.9


def measure_recording_s(lab, fleet, tmp_path, link_delay_ms, peers):
    """Return the duration of the tone that carol records. alice's own link adds 5 ms."""
    alice, bob = add_phones(lab, fleet, "alice", "bob")
    network = lab.add_lte(Nat.SYMMETRIC, LinkProfile(delay_ms=link_delay_ms))
    carol = fleet.add_phone("carol", lte=network, start=False)
    start_up(bob)
    recorder = start_up(carol, "--record-dir", tmp_path / "calls")
    tone = write_tone(tmp_path / "tone.wav", FREQUENCY_HZ, DURATION_S)
    alice.start_command("call", *peers, "--input", tone).wait_for_success()
    return measure_tone_duration_s(recorder.wait_for_event("call_recorded")["path"], FREQUENCY_HZ)


def test_peer_on_a_path_of_85_ms_hears_the_whole_input(lab, fleet, tmp_path):
    assert measure_recording_s(lab, fleet, tmp_path, 80, ["carol"]) > MIN_RECORDED_DURATION_S
