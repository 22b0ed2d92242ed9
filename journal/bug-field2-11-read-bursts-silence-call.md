# field2-11: reads in long bursts silenced a session

- **Found by:** an independent test of cases from public bug reports.
- **Symptom:** 25 reads of 10 ms every 250 ms played 80 of 500 frames.
- **Cause:** A lag of over 200 ms counted as a stall.
- **Fix:** The clock measures the device's bursts, up to 2 s, and treats each as one long block.
- **Cost:** The first burst is not yet known as one.
- **Test:** `PlaybackStreamTest.PlaysBurstsOfBlocksAsOneLongBlock`.
