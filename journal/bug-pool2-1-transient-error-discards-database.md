# A passing error made a server discard its database

- **Found by:** a review of the code (a model)
- **How it showed:** With a lack of memory or one failed read at the start, the server renamed an intact database and started empty.
- **Cause:** SQLite reports a damaged row size as `SQLITE_NOMEM`, and `EIO` as `SQLITE_CORRUPT`; both counted as damage.
- **Fix:** `SQLITE_NOMEM` is damage only if memory is available and `quick_check` finds a defect. A failed read, and a file that opened read-only, give `storage_failed`, which is retried.
- **Test:** `TransientErrorTest`.
- **Cost:** A server with a permanently unreadable sector stays `storage_failed` until the operator repairs the disk or deletes `data/`.
