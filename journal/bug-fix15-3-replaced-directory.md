# fix15-3: `fleet revoke` misses a phone in `replaced/` after a restore (open)

- **Found by:** The tester of the transfer and operator fixes (a model).
- **Symptom:** It exits with 0, and the phone's call connects.
- **Cause:** By the code, `replaced/` is read only for names whose current certificate is not committed, and `pool sync` commits it.
- **Fix:** None was tried.
- **Test:** `tests/known_issues/test_operator_restored_directory.py`.
