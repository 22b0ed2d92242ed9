# fix16-2: two superseded records blocked the confirmations of a retained undo log

- **Found by:** The tester of the transfer fixes (a model).
- **Symptom:** `send` reported a lack of space after 10,000 inodes had been freed.
- **Cause:** A record is never stored once its removal was requested, but each removal needed the other's record.
- **Fix:** Such a record is marked obsolete, and no longer keeps the log. So are those of a confirmation that is retried
  until it succeeds.
- **Test:** `tests/known_issues/test_files_undo_log_on_full_disk.py`.
- **Obsolete in 0.4.0:** There are no undo logs or markers ([transfer-database.md](transfer-database.md)). `MigrationTest` covers those that 0.3.0 left.
