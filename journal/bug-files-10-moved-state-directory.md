# files-10: moved state directory

- **Found by:** the transfers tester (a model).
- **Symptom:** Stored streams failed after the state directory moved.
- **Cause:** Records held the spool's absolute path.
- **Fix:** The path is derived at each load, and a record file grows when a longer path needs it.
- **Test:** `StreamStorageTest.ContinuesAfterTheStateDirectoriesMove`.
- **Cost:** None.
