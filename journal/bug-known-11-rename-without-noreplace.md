# known-11: rename without noreplace

- **Found by:** a review of the promises (a model).
- **Symptom:** Without `RENAME_NOREPLACE`, a received file could replace one that another program
  had just created.
- **Cause:** The fallback was a plain rename.
- **Fix:** The fallback is a hard link, which refuses an existing name, and an unlink. The race
  remains where neither is supported.
- **Test:** `PosixStorageTest.NeverOverwritesANewEntryWithoutRenameFlags`.
- **Cost:** None.
