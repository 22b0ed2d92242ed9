# fix31-3: The close of a device without transfers did not repair its database

- **Found by:** An independent test of the database's copy.
- **Symptom:** After its database was deleted, a receiver forgot its card, and the next start delivered a file below the mount point.
- **Cause:** The commit of the uptime is the only repair at the close, and was skipped without transfers.
- **Fix:** Each close commits the uptime, if the device has a database.
- **Cost:** Such a close takes a checkpoint and a commit.
- **Test:** `tests/known_issues/test_deleted_database_without_transfers.py`.
