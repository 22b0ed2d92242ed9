# fix10-5: after a kill during a confirmation, a full disk refused every `send`

- **Found by:** a tester of the transfer and call fixes (a model).
- **Symptom:** "a stored transfer is unreadable".
- **Cause:** The records of the undo log did not fit, which counted as a failed load.
- **Fix:** Such a record is loaded from the log, and an id marker replaces its file until there is space.
- **Test:** `SenderStorageTest.SendsOnAFullDiskAfterAKillDuringAConfirmation`.
- **Remainder:** If not even an empty file fits, new files are refused until it does
  (`tests/known_issues/test_files_undo_log_on_full_disk.py`). The log would have to stay, which blocks every confirmation.
