# fix10-2: a suspended file on an unresponsive mount blocked every `send`

- **Found by:** the tester of the transfer fixes (a model).
- **Symptom:** Unrelated files were not sent, and `up` ignored SIGTERM.
- **Cause:** The checks that the fix of files5-1 added ran in the serial queue of all submissions, and closing waited for them.
- **Fix:** They run on a detached thread (`TransferStorage::submit_detached_task`).
- **Test:** `ThreadedTransferStorageTest.BlockedDetachedTaskDelaysNeitherTasksNorTheDestructor`.
- **Second part:** A blocked check also kept other suspended files from resuming. `ResumptionMonitor` abandons a batch that
  makes no progress for 3 s, and skips that directory until its check returns. Each such directory occupies a thread, so at
  most 64 are skipped. Test: `tests/transfer/test_unresponsive_mount.py`.
