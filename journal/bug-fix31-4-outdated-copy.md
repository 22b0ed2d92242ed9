# fix31-4: After a rollback, an outdated copy replaced a damaged database

- **Found by:** An independent test of the database's copy.
- **Symptom:** One damaged byte lost all files that release 0.4.0 had queued, and the log said that no transfer was lost.
- **Cause:** That release updates neither the copy nor the commit number, so the copy seemed current.
- **Fix:** A later uptime in an intact row of the primary, at the same commit number, marks the copy as outdated. The primary is then salvaged alone, because
  the copy would revive ended transfers. If the primary's number is unreadable, the rows of both count.
- **Cost:** In that case the damaged rows are lost and reported, as in 0.4.0. If the damage covers every later uptime, the copy still seems current.
- **Test:** `CopyThatRelease040LeftOutdatedDoesNotReplaceADamagedPrimary` in `tests/transfer/database_repair_test.cc`, and
  `tests/known_issues/test_stale_copy_after_rollback.py`.
