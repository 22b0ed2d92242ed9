# fix15-4: `pool sync` takes only a server's last conflicting map (open)

- **Found by:** The tester of the transfer and operator fixes (a model).
- **Symptom:** The synced directory lists a phone as valid that the first conflicting map revoked.
- **Cause:** By the code, a server keeps one such map, while the merged serials accumulate.
- **Fix:** None was tried.
- **Test:** `tests/known_issues/test_operator_restored_directory.py`.
