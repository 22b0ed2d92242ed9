# clients11-5: a microphone with a period of 100 ms or more lost 40 to 50% of the speech

- **Found by:** an independent test of the clients and connectors.
- **Symptom:** With 100 ms written as five blocks of 20 ms, the listener dropped 60 of 151 frames at a deadline of 1 s.
- **Cause:** The sample clock took any lag over 70 ms for a pause, so a burst's frames had one time. The playout started the first 30 ms before the deadline, whatever waited behind it.
- **Fix:** The clock accepts the lag that two of the last four bursts explain. That cannot date a talkspurt's first bursts, so the playout also starts a frame early enough for those behind it.
- **Cost:** The ages now include the wait in the device, so with the default deadline the oldest frames of such a period expire at the sender, as those of one long block do.
- **Test:** `SampleClockTest.SpacesTheBlocksOfRegularBurstsAboveTheMaxLagEvenly`, `PlayoutBufferTest.StartsABurstEarlyEnoughForItsLastFrame`.
