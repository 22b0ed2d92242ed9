# One unreadable file of an earlier release blocked all stored transfers

- **Found by:** A review of the transfer store.
- **Symptom:** With one `.transfer` file that could not be read or deleted, no stored transfer ran, not even those in the database.
- **Cause:** The load was all or nothing.
- **Fix:** The load omits only the records that still have a file, because such a file would restore a record after its deletion. It
  repeats every 3 s, and then returns the rest. An unreadable undo log delays all records of earlier releases, but none of the
  database.
- **Cost:** As in release 0.3.0, no new transfer starts meanwhile, because it could be a second copy of the unreadable one.
- **Test:** `UnreadableOrUndeletableFileDelaysOnlyItsOwnRecords` in `tests/transfer/migration_test.cc`.
