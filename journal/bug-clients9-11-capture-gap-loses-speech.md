# clients9-11: a gap in the microphone's samples lost the following speech

- **Found by:** an independent test of the clients and connectors.
- **Symptom:** Six gaps of 60 ms lost 57 further frames.
- **Cause:** The sample clock dated the next samples 60 ms too early for up to 280 ms.
- **Fix:** A lag that no burst explains ends as soon as the next block arrives at the device's pace.
- **Cost:** The first block after the gap is still dated early, since it may begin the burst that follows a stall.
- **Test:** `SampleClockTest.ReturnsToTheCurrentTimeAfterAPause`.
