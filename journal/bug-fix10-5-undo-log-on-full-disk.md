# fix10-5: after a kill during a confirmation, a full disk refused every `send`

- **Found by:** a tester of the transfer and call fixes (a model).
- **Symptom:** "a stored transfer is unreadable".
- **Cause:** The records of the undo log did not fit, which counted as a failed load.
- **Fix:** Such a record is loaded from the log, and stored once there is space. The log stays until one of its records is
  removed, so it affects no other transfer.
- **Test:** `SenderStorageTest.SendsOnAFullDiskAfterAKillDuringAConfirmation`, and
  `tests/known_issues/test_files_undo_log_on_full_disk.py`.
- **Cost:** While not even an empty file fits, the log's files can only be confirmed all together.
- **Obsolete in 0.4.0:** There are no undo logs or markers ([transfer-database.md](transfer-database.md)). `MigrationTest` covers those that 0.3.0 left.
