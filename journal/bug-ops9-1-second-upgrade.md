# ops9-1: A second upgrade expired the files that release 0.3.0 had queued

- **Found by:** An independent test of the operator's tools.
- **Symptom:** After a rollback and a new upgrade, a file that was queued seconds before failed with `expired`.
- **Cause:** The earlier release counted its uptime from 0, and the migration compared that with the larger uptime of the database.
- **Fix:** The migration adds the difference of the two uptimes to each record.
- **Cost:** None.
- **Test:** `RecordKeepsItsAgeInASecondUpgrade` in `tests/transfer/migration_test.cc`.
