# `age` suppressed `DeadlineUnreachableEvent`

- **Found by:** the calls tester (a model).
- **Symptom:** Every frame was dropped, with no event.
- **Cause:** Frames that had waited 20 ms were not counted, and their `age` counted as waiting. Frames older than the deadline
  were dropped unseen.
- **Fix:** Only the wait since `send_frame` counts, and the suggestion includes the age.
- **Test:** `tests/endpoint/frame_timing_test.cc`, `SuggestedDeadlineIncludesTheAge`.
- **Cost:** None.
