# playout-1: a recording never ended on a system that had been suspended

- **Found by:** a review of the playout's clocks.
- **Symptom:** With the boot clock an hour ahead, `call --output --duration=1.5` had not exited after 20 s.
- **Cause:** The start time was on `CLOCK_BOOTTIME`, and the recording ran on `CLOCK_MONOTONIC`.
- **Fix:** The time is converted. The command also discards the frames that waited in its playout during a suspend, and the audio library uses the boot clock; neither has a test, since no test can suspend the system.
- **Cost:** None.
- **Test:** `test_call_is_recorded_on_a_system_that_was_suspended`.
