# confirm-2: a kill during the confirmation made the repeated `send` duplicate every file

- **Found by:** the maintainer's run of the earlier stress cases (a model).
- **Symptom:** 2,000 files arrived for 1,000.
- **Cause:** Since confirm-1, the first deletion committed the confirmation, and `send` exited only after the last.
- **Fix:** The undo log is back, whose deletion commits last. Commit ids are used only if it does not fit. A log that an error
  leaves behind is rolled back before any other record is deleted.
- **Test:** `SenderStorageTest.KillBeforeTheLastDeletionOfAConfirmationConfirmsNothing`, `FailedConfirmationAttemptUndoesNoLaterOne`.
- **Cost:** On a full disk, the interval still grows with the number of files.
