# fix26-2: frames are late after a move between two queued links

Fixed with the clock of [device-clock.md](device-clock.md). The rest of this entry describes `ClockOffset`, which it replaced.

- **Found by:** A tester of the call fixes (a model).
- **Symptom:** After a move from 25 + 70 ms of delay and queue to 12 + 82 ms, frames were delivered at about 120 ms.
- **Cause:** By reading, the faster opposite direction disables the guard of fix23-2, so `raise_upper_bound` trusts a pool delay that was queued in every measurement, as in known-1.
- **Fix:** Open, and not tried.
- **Test:** `tests/known_issues/test_late_after_move_to_faster_link.py`, expected to fail.
