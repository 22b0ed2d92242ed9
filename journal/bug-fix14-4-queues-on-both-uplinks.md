# fix14-4: late frames when both uplinks have a queue at the start of a call (open)

- **Found by:** The tester of the rate and relay fixes (a model).
- **Symptom:** In 8 of 12 runs, 1 to 270 frames were delivered at 114 to 118 ms. Before the fix of fix9-2, 10 of 12 runs had 103 to 392.
- **Cause:** Not traced. By the code, the queues of the two directions partly cancel in `DirectOffsetLimit`.
- **Fix:** None was tried.
- **Test:** `tests/known_issues/test_queues_on_both_uplinks.py`, expected to fail.
