# A silent call broke a call with a long deadline

- **Found by:** the calls tester (a model).
- **Symptom:** On a satellite path, 10 to 17% of the frames were lost, with false holds.
- **Cause:** The limit for unanswered media followed the shortest deadline of the connection's calls.
- **Fix:** It follows the frames of each packet.
- **Test:** `tests/endpoint/frame_timing_test.cc`, `LongDeadlineTest` (308 of 500 frames before).
- **Cost:** None.
