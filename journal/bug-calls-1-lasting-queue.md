# Frames were delivered late after 5 minutes behind a queue

- **Found by:** the calls tester (a model).
- **Symptom:** Every frame was delivered at 123 ms.
- **Cause:** The clean bounds widened by the worst-case drift, and a constant inbound delay was trusted up to the middle of the
  round trip.
- **Fix:** That trust is removed. `OutboundDelayTracker` instead keeps the established offset while the outbound delay is
  constant, which an inbound queue does not change.
- **Test:** `tests/endpoint/frame_timing_test.cc`, `LastingQueueTest`;
  `ClockOffsetQueueTest.ConstantQueueThatThePoolDelayLacksMakesNoFrameLate`.
- **Cost:** On a route that became slower beyond the links, the margin is up to 25 ms larger at the worst drift.
