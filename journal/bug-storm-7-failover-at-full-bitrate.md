# Elastic calls fail over at their maximum bitrate (open)

- **Found by:** the storm tester (a model).
- **Symptom:** 12 calls have a gap of 840 ms on a link with room for their minimum.
- **Cause:** The budget restarts only once the standby has answered.
- **Fix:** None. Lowering the target from the start of each recovery left the gap at 880 ms, and sent single frames at the minimum
  bitrate at every delay spike.
- **Test:** None.
- **Cost:** None.
