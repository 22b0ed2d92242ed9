# A queue in the opposite direction cost every second frame

- **Found by:** the calls tester (a model).
- **Symptom:** 501 of 1,000 frames arrived over an idle direction of 51 ms.
- **Cause:** The sender paired frames assuming a margin of 16 ms, while the receiver's grew.
- **Fix:** Feedback carries a margin that exceeds the usual one, and pairing uses it.
- **Test:** `tests/endpoint/frame_timing_test.cc`, `QueueInTheOppositeDirectionCostsNoFrame`.
- **Cost:** A wire change; 3 bytes per feedback while the margin is large.
