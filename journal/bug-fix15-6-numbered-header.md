# fix15-6: a second header with a digit is enrolled (open, part of ops4-10)

- **Found by:** The tester of the transfer and operator fixes (a model).
- **Symptom:** `Crew2,name` and the first column below it are enrolled.
- **Cause:** The fix of fix12-5 takes a numbered cell for a device, so that valid short rosters are accepted.
- **Fix:** None was tried.
- **Test:** `tests/known_issues/test_operator_remaining_cases.py`.
