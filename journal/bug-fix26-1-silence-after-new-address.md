# fix26-1: a new address does not end the silence of core4-8

Fixed with the clock of [device-clock.md](device-clock.md). The rest of this entry describes `ClockOffset`, which it replaced.

- **Found by:** A tester of the call fixes (a model).
- **Symptom:** The call stayed silent for all 20 s measured. Before the fix of fix23-2 it recovered in 2 to 4 s.
- **Cause:** By reading, a wrongly subtracted queue also sets `has_symmetric_bounds_`, which blocks `raise_upper_bound`.
- **Fix:** Open, and not tried. The fix of fix23-2 stays, because that raise delivered late frames after a correct subtraction. The flag might be set only if the queue's direction was measured.
- **Test:** `tests/known_issues/test_silence_after_move_behind_uplink_queue.py`, expected to fail.
