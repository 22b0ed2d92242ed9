# A frame waited for its successor beyond its deadline

- **Found by:** the clients tester (a model).
- **Symptom:** A group call lost 23% of an ffmpeg stream on idle links.
- **Cause:** A pair was planned with the mean frame interval, but its first frame waited for the mean plus four deviations.
- **Fix:** A timer sends the frame alone at the last moment at which it can arrive in time.
- **Test:** `tests/endpoint/frame_timing_test.cc`, `FrameDoesNotWaitForItsSuccessorBeyondItsDeadline`.
- **Cost:** One more packet for each such frame.
