# files-23: late mount

- **Found by:** the transfers tester (a model).
- **Symptom:** Files arrived twice if the receive directory was unavailable at the restart after a
  crash.
- **Cause:** Any failure to inspect the final path counted as "not renamed".
- **Fix:** The record stays in phase 2 unless the same directory, known by its inode, has neither
  name.
- **Test:** `ReceiverStorageTest.UnavailableDirectoryAfterACrashCausesNoSecondCopy`.
- **Cost:** Such a transfer fails with `receiver_io_error` until the directory returns or it is
  cancelled.
