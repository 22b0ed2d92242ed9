# Fallback payloads replaced timely frames

- **Found by:** the calls tester (a model).
- **Symptom:** 17 fallbacks in 6 delay spikes that were 35 ms inside the deadline.
- **Cause:** A fallback was released 8 ms after the usual age of frames.
- **Fix:** It is held until 8 ms before it expires.
- **Test:** `tests/endpoint/frame_timing_test.cc`, `FallbackTest`.
- **Cost:** A fallback is delivered later.
