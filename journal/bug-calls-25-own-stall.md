# A stall of the process restarted its bitrate

- **Found by:** the calls tester (a model).
- **Symptom:** After a pause of 3 s, the target was at its minimum.
- **Cause:** A recovery that began while the backlog was read counted the stall as an interruption of the path.
- **Fix:** The stall is subtracted from the duration of the recovery.
- **Test:** `StallTest.LongStallOfOneEndKeepsItsBitrate`.
- **Cost:** None.
