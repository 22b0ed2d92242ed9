# A call that began behind a queue delivered late frames

- **Found by:** the calls tester (a model).
- **Symptom:** Frames were delivered at 133 ms from 3 s into the call.
- **Cause:** Each second of constant delay counted 10 ms more as base delay, although the delay through the pool showed the queue.
- **Fix:** Nothing beyond the delay through the pool is trusted. When the resulting margin drops 100 frames in a row, the speaker
  gets `DeadlineUnreachableEvent`.
- **Test:** `ClockOffsetQueueTest.ConstantQueueThatThePoolDelayLacksMakesNoFrameLate`. It replaces a test that required trust in a
  new route 50 ms slower than its pool delay, which gives the same samples as this queue.
- **Cost:** Such a route now needs a longer deadline, or the relay.
