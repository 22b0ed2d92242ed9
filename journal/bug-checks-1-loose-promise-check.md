# The promise check accepted five kinds of violation

- **Found by:** the reviewer of commit 8c31584 (a model).
- **Symptom:** Planted bugs passed: a needless loss early in a talkspurt, a late frame after a slow `send_frame`, a gap after a throttle or
  in its other direction, a speaker that never applies a removal, and any gap in a member's call that closed within 45 s of a change.
- **Cause:** The exemptions for group and elastic calls were wider than their reasons.
- **Fix:** A fault explains losses for 300 ms again. Only a pause inside `send_frame` counts. Only frames from throttled uplinks are exempt.
  A member has 1 s to apply a change, or 6 s after an outage, and a call that such a change closes is judged until 300 ms before its end.
- **Test:** Eleven cases in `test_promise_checker.py`, which fail with the old rules.
