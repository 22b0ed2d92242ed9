# fix19-3 (open)

- **Found by:** the tester of the call fixes (a model).
- **Symptom:** A declined `call` replaces `--output` while that peer has its own two-party call to this device.
- **Cause:** By the code, the merged call counts as the command's own.
- **Fix:** None tried.
- **Test:** `tests/known_issues/test_output_beside_other_calls.py`, expected to fail.
