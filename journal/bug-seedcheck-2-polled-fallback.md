# A polling application got fallbacks in place of timely frames

- **Found by:** the tester of the listed seeds (a model).
- **Symptom:** With `receive_frame` every 2 ms, 14 to 17 fallbacks in 24 s replaced frames that a delay spike left in time.
- **Cause:** The fix of callsfix-4 assumed that every reader polls once in 20 ms.
- **Fix:** The reorder buffer measures the time between polls, and releases a fallback early only if the next one would be too late.
- **Test:** `ReorderBufferTest.ReaderThatPollsOftenGetsTheFrameAndNotItsFallback`.
- **Cost:** None.
