# A call that began behind a queue delivered late frames

- **Found by:** the calls tester (a model).
- **Symptom:** Frames were delivered at 133 ms from 3 s into the call.
- **Cause:** Each second of constant delay counted 10 ms more as base delay, although the delay through the pool showed the queue.
- **Fix:** Nothing beyond the delay through a common relay is trusted; see bug-callsfix-1-no-common-relay.md for ends without one.
  When the resulting margin drops 100 frames in a row, the speaker gets `DeadlineUnreachableEvent`.
- **Test:** `ClockOffsetQueueTest.ConstantQueueThatThePoolDelayLacksMakesNoFrameLate`.
- **Cost:** A direct route that is much slower than the way through a common relay needs a longer deadline, or that relay.
