# store9-8: `chmod -R` failed an intact file with `hash_mismatch`

- **Found by:** An independent test of the transfer store.
- **Symptom:** Every read-back matched, yet both ends reported `hash_mismatch` and the bytes were deleted.
- **Cause:** A new status change time during a read-back counted as a failed verification.
- **Fix:** Only different bytes count. After a change, the file is read again, and then only its inode, size and modification time must stay. If those
  change three times, the transfer fails with `receiver_io_error` and keeps its bytes.
- **Cost:** A program that writes to a hidden file during the repeated read and restores its modification time exactly is not noticed.
- **Test:** `PosixStorageTest.DeliversAFileWhoseModeKeepsChanging`, `KeepsTheBytesOfAFileWhoseModificationTimeKeepsChanging`, and
  `tests/known_issues/test_chmod_causes_hash_mismatch.py`.
