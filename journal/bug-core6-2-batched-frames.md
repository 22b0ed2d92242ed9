# core6-2: frames that were submitted in batches were late on links with jitter

- **Found by:** the core tester (a model).
- **Symptom:** A group's listeners lost 1.5 to 16% of the frames on idle links when the speaker submitted 4 or 5 at a time.
- **Cause:** The last frame of a batch waited for its successor until only the base delay of its path was left.
- **Fix:** Once the successor is due, a frame waits for at most half of its slack, and at most one more mean interval.
- **Test:** `FramePairTest.LastFrameOfABatchLeavesRoomForJitter`.
- **Cost:** One more packet for such a frame.
