# fix19-1 (open)

- **Found by:** the tester of the call fixes (a model).
- **Symptom:** In a two-party call, if one end sets two deadlines during an outage and the other end sets the first of them, the second applies even if it is longer.
- **Cause:** By the code, `merge_deadline` takes the peer's change for an echo.
- **Fix:** None tried.
- **Test:** `tests/known_issues/test_concurrent_equal_deadline.py`, expected to fail.
