# Requests with large frames still exceeded a small MTU

- **Found by:** A tester of the fix of core-9 (a model).
- **Symptom:** At an MTU of 576, six listeners lost 56 to 83% of frames of 450 bytes.
- **Cause:** A request grew to 1,060 bytes once its body left no room for the largest possible entry.
- **Fix:** It does so only if the body leaves no room for the smallest.
- **Test:** `FanOutTest.RequestsWithLargeFramesFitTheMinimumMtu`.
- **Cost:** Frames of about 410 to 460 bytes take a request for every one to three listeners.
