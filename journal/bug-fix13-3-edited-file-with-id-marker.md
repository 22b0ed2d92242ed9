# fix13-3: an edited file whose record was restored as an id marker fails once

- **Found by:** a tester of the transfer fixes (a model).
- **Symptom:** After a kill during a confirmation and a start on a full disk, edited files fail with `source_changed`. The next
  `send` delivers them.
- **Cause:** An id marker does not store the source's version, so the new version is offered under the id of the delivered one.
- **Fix:** The undo log, which has the versions, stays while its records do not fit (fix10-5).
  If a confirmation must delete the log, the name of a second empty file keeps each version, and another version gets a new id.
- **Test:** `SenderStorageTest.OnlyTheDeliveredVersionReusesTheIdMarkerOfAnUndoLog`, and `tests/known_issues/test_files_undo_log_on_full_disk.py`.
- **Obsolete in 0.4.0:** There are no undo logs or markers ([transfer-database.md](transfer-database.md)). `MigrationTest` covers those that 0.3.0 left.
