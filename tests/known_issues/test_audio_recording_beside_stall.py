"""A recording is heard completely although the microphone's thread stalls meanwhile (fix33-2)."""

import sys

import numpy as np
import pytest

from tests.support.audio_signals import read_samples

BLOCK_SIZE = 960
BLOCKS_PER_S = 50
FREQUENCIES_HZ = range(500, 3500, 200)  # One for each word of 200 ms in the recording.

# Writes 5 s of live silence, with one stall whose backlog follows at once.
APPLICATION = f"""
import sys
import threading
import time
import numpy as np
import roamlink
from roamlink import audio, events

stall_block_count, is_sliced = int(sys.argv[1]), sys.argv[2] == "True"
with roamlink.Endpoint() as endpoint:
    session = audio.AudioSession(endpoint)
    call = endpoint.open_call("bob", **audio.CALL_OPTIONS)
    session.add_call(call)
    while not isinstance(event := endpoint.wait_event(20), events.CallConnected):
        assert event is not None
    times = np.arange(9600) / 48_000
    words = [8000 * np.sin(2 * np.pi * each * times) for each in {FREQUENCIES_HZ}]
    prompt = threading.Timer(0.5, session.write_samples, [np.concatenate(words).astype(np.int16)])
    prompt.start()
    start_time, index = time.monotonic(), 0
    while index < 5 * {BLOCKS_PER_S}:
        count = stall_block_count if index == 60 else 1
        index += count
        time.sleep(max(start_time + index / {BLOCKS_PER_S} - time.monotonic(), 0))
        for size in [{BLOCK_SIZE}] * count if is_sliced else [{BLOCK_SIZE} * count]:
            session.write_samples(np.zeros(size, np.int16))
    prompt.join()
    session.end_talkspurt()
    call.close()
"""


@pytest.mark.parametrize(
    ("stall_block_count", "is_sliced"),
    [
        (1, False),
        pytest.param(50, False, marks=pytest.mark.xfail(reason="fix33-2")),
        pytest.param(50, True, marks=pytest.mark.xfail(reason="fix33-2")),
    ],
)
def test_every_word_is_heard(alice, bob, tmp_path, stall_block_count, is_sliced):
    up = bob.start_up("--record-dir", tmp_path)
    arguments = ["-c", APPLICATION, str(stall_block_count), str(is_sliced)]
    alice.start_application(sys.executable, *arguments).wait_for_success()

    samples = read_samples(up.wait_for_event("call_recorded")["path"])
    blocks = samples[: len(samples) // BLOCK_SIZE * BLOCK_SIZE].reshape(-1, BLOCK_SIZE)
    bins = [each // BLOCKS_PER_S for each in FREQUENCIES_HZ]
    amplitudes = np.abs(np.fft.rfft(blocks))[:, bins]
    block_counts = (amplitudes > amplitudes.max() / 3).sum(axis=0)
    assert block_counts.min() >= 3, block_counts
