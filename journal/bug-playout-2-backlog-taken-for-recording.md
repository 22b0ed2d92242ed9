# playout-2: a microphone's backlog passed for a recording

- **Found by:** an independent test of the clients and connectors, as a lead.
- **Symptom:** A loop that writes all available samples wrote over 100 ms after a stall. They were sent in real time with an age of 0, so the delay lasted.
- **Cause:** Only the size of a block told a recording from live samples.
- **Fix:** A long block is live if it follows a live one and matches the time since, within 40 ms.
- **Cost:** Python and the JVM cut a block of 400 ms or more into slices, which still pass for a recording.
- **Test:** `CallAudioTest.SendsAMicrophonesBacklogWithItsAge`. `tests/known_issues/test_audio_backlog_in_slices.py` is expected to fail.
