# A lease lapsed after a talkspurt (partly fixed)

- **Found by:** the simulation analyst (a model).
- **Symptom:** Seeds 858939 and 859618: the next talkspurt had no path.
- **Cause:** After an unmarked end, feedback waited 115 ms, which with an RTT near 170 ms exceeds the limit for unanswered media.
- **Fix:** The end of a talkspurt is answered at once. An answer that comes after the lease has lapsed starts a challenge.
- **Test:** `tests/endpoint/frame_timing_test.cc`, `LeaseOutlastsAnUnmarkedEndOfATalkspurt`.
- **Cost:** None: the same feedback leaves earlier.
- **Open:** `tests/sim/known_failures.txt` still lists seeds of this kind.
