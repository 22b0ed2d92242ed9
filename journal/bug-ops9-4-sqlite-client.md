# ops9-4: A query by an SQLite client destroyed the queue of a running phone

- **Found by:** An independent test of the operator's tools.
- **Symptom:** 0 to 3 of 200 queued files remained.
- **Cause:** The VFS took no lock. A client that closed took itself for the last one, wrote a checkpoint by its outdated index, and
  deleted the log.
- **Fix:** The VFS holds SQLite's shared lock. What a client writes nevertheless is replaced from memory.
- **Cost:** None.
- **Test:** `SqliteClientThatReadsChangesNoFile` in `tests/transfer/database_repair_test.cc`.
