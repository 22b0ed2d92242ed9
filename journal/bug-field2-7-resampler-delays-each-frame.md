# field2-7: resampling held every frame for one write

- **Found by:** an independent test of cases from public bug reports.
- **Symptom:** Writes of 20 ms at 16 or 44.1 kHz delivered nothing on a path of 82 ms.
- **Cause:** The filter withheld about 1 ms, so each frame was completed by the next write.
- **Fix:** The stream starts with silence as long as the filter's delay.
- **Cost:** None.
- **Test:** `ResamplerTest.EachBlockOfTwentyMillisecondsCompletesOneFrame`.
