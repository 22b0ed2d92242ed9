# Elastic calls fail over at their maximum bitrate (open)

- **Found by:** the storm tester (a model).
- **Symptom:** 12 calls have a gap of 840 ms on a link with room for their minimum.
- **Cause:** The budget restarts only once the standby has answered.
- **Fix:** None. Lowering the target from the start of each recovery left the gap at 880 ms, and sent single frames at the minimum
  bitrate at every delay spike. With the fixes of [known-5](bug-known-5-recovery-sustains-queue.md), the gap is 700 ms. The link is offered
  over twice its rate before any sender has feedback.
- **Test:** `tests/known_issues/test_storm_failover_copies_fill_link.py`, which is expected to fail.
- **Cost:** None.
