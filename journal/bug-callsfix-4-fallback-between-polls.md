# A fallback expired between two polls

- **Found by:** the tester of the call fixes (a model).
- **Symptom:** A playout loop of 20 ms missed 60% of the fallbacks. The fix of calls-16 caused it.
- **Cause:** A fallback was available only for its last 8 ms.
- **Fix:** An application that asks for a frame in the last 20 ms gets it.
- **Test:** `ReorderBufferTest.ReaderThatPollsEveryFrameIntervalGetsAFallback`.
- **Cost:** None.
