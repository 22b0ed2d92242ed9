# Two kinds of database damage were never recovered from

- **Found by:** the registry tester (a model)
- **How it showed:** `storage_failed` with "out of memory", or an exit at each start.
- **Cause:** `SQLITE_NOMEM` and any unknown `user_version` did not count as damage.
- **Fix:** Both do, except versions that a later release can have.
- **Test:** `DiskStorageTest.StartsAndCommitsAfterDamageOfRowSize` and `StartsAndCommitsAfterAnyBitOfUserVersionIsFlipped`.
- **Cost:** Later releases must skip the versions 3, 5, 9 and so on. A real allocation failure in SQLite replaces the database.
