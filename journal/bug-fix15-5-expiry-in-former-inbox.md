# fix15-5: expiry in an unresponsive former receive directory stops sending (open)

- **Found by:** The tester of the transfer and operator fixes (a model).
- **Symptom:** After 20 records expired, a 4-byte file was not sent.
- **Cause:** By the code, each deletion blocks one of the 16 storage threads.
- **Fix:** None was tried.
- **Test:** `tests/known_issues/test_files_slow_mounts.py`.
