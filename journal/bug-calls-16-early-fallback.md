# Fallback payloads replaced timely frames

- **Found by:** the calls tester (a model).
- **Symptom:** 17 fallbacks in 6 delay spikes that were 35 ms inside the deadline.
- **Cause:** A fallback was released 8 ms after the usual age of frames. Each spike also started pairing for seconds, so that the
  next one made every second frame late.
- **Fix:** A fallback is held until 8 ms before it expires. On a link with room, pairing stops for 10 s after a delay that a pair
  would not have survived.
- **Test:** `tests/endpoint/frame_timing_test.cc`, `FallbackTest` and `RepeatedDelaySpikesInsideTheDeadlineCostNoFrame`.
- **Cost:** A fallback is delivered later, and links with delay spikes carry fewer pairs.
