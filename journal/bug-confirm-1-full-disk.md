# confirm-1: `confirm_transfers` was not atomic on a full disk, and hid its errors

- **Found by:** a review of the code (a model).
- **Symptom:** In the virtual file system, a crash on a full disk confirmed a part of the files. After
  a write error, `sync_transfers` succeeded and all of them returned at the next start.
- **Cause:** The undo log needed free space, and every result was ignored.
- **Fix:** The records get a commit id in their own slots instead. A failure is reported and retried.
- **Test:** `RecordFileTest.CrashAtAnyOperationOfARemovalLeavesAllRecordsOrNone`,
  `SenderStorageTest.FailedConfirmationIsReportedAndRepeated`.
- **Cost:** One write per record, and a `syncfs` for 8 or more.
