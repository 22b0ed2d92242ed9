# An expired frame was delivered after a younger one

- **Found by:** the calls tester (a model).
- **Symptom:** A frame with an `age` of 500 ms was delivered.
- **Cause:** The queue raised each submit time to the previous frame's, because the receiver expanded sequence numbers by it.
- **Fix:** Each frame keeps its own time. Sequence numbers no longer depend on it.
- **Test:** `tests/endpoint/frame_timing_test.cc`, `ExpiredFrameAfterAYoungerOneIsDropped`.
- **Cost:** None.
