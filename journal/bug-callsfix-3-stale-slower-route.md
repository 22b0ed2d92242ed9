# A queue after a slower period made frames late

- **Found by:** the tester of the call fixes (a model).
- **Symptom:** After 21 s at 60 ms in both directions, a link returned to 25 ms behind an upload, and frames were delivered at 122
  ms. The fix of calls-5 caused it.
- **Cause:** The raised pool delay fell only with the RTT, which the queue kept up. The queued round trip matched it, and raised
  the upper bound of the offset.
- **Fix:** The pool delay also falls when the relay's timestamps show that either direction is faster again. Bounds that a
  symmetric round trip has confirmed do not rise for an inbound delay alone.
- **Test:** `BaseRttEstimatorTest.TakesARiseBackWhenAQueueReplacesTheSlowerRoute`;
  `ClockOffsetQueueTest.QueueThatReplacesASlowerRouteMakesNoFrameLate`.
- **Cost:** None measured.
