# fix10-2: a suspended file on an unresponsive mount blocked every `send`

- **Found by:** the tester of the transfer fixes (a model).
- **Symptom:** Unrelated files were not sent, and `up` ignored SIGTERM.
- **Cause:** The checks that the fix of files5-1 added ran in the serial queue of all submissions, and closing waited for them.
- **Fix:** They run on a detached thread (`TransferStorage::submit_detached_task`).
- **Test:** `ThreadedTransferStorageTest.BlockedDetachedTaskDelaysNeitherTasksNorTheDestructor`.
- **Second part:** A blocked check also kept other suspended files from resuming. Each directory now has its own check
  (fix15-1). Test: `tests/transfer/test_unresponsive_mount.py`.
