# clients9-2: talkspurts were silent on a path of 84 to 94 ms

- **Found by:** an independent test of the clients and connectors.
- **Symptom:** With blocks of 20 ms on a path of 88 ms, 3 of 10 talkspurts were silent, and every frame was reported on time.
- **Cause:** The session took the codec's 6.5 ms off the deadline, besides the wait for the next block, and counted no drop.
- **Fix:** The session uses the whole deadline. A frame that it drops counts as late at both ends.
- **Cost:** Mouth to ear can be 6.5 ms longer on such a path. Beyond 90 ms, blocks of 20 ms still miss the deadline in some phases, which is now reported.
- **Test:** `PlaybackStreamTest.PlaysEveryTimelyFrameAtAnyBlockSizeRatePhaseAndPacking`, `PlayoutReportTest`, `test_frames_that_expire_before_they_are_read_count_as_late`.
