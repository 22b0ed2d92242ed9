# fix19-4 (open)

- **Found by:** the tester of the call fixes (a model).
- **Symptom:** While two `call` commands to one peer run, the second one's `--output` can omit the first second of that peer's message.
- **Cause:** `plays_other_calls` discards frames for `kMaxDeclineDelay` instead of buffering them.
- **Fix:** None tried.
- **Test:** `tests/known_issues/test_output_beside_other_calls.py`, expected to fail.
