# known-11: rename without noreplace

- **Found by:** a review of the promises (a model).
- **Symptom:** Without `RENAME_NOREPLACE`, a received file could replace one that another program
  had just created.
- **Cause:** The fallback was a plain rename.
- **Fix:** The fallback is a hard link, which refuses an existing name, and an unlink. Without links
  either, the check and the rename hold `flock` on the directory, which excludes other Endpoints.
- **Remainder:** There, a program that takes no lock can still lose the race. The only exclusive operation
  left is `O_EXCL`. A placeholder made with it would show an empty file under the final name, at every
  delivery and for good after a crash, and a consumer that reads and deletes it would lose the real one.
- **Test:** `PosixStorageTest.NeverOverwritesANewEntryWithoutRenameFlags`,
  `TwoReceiversNeverTakeOneNameWithoutRenameFlagsAndLinks`.
- **Cost:** None.
- **In 0.4.0:** A limit; see [receive-directory.md](receive-directory.md).
