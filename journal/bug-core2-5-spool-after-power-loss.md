# core2-5: a confirmed stream's spool stayed after a power loss

- **Found by:** a tester of the core (a model).
- **Symptom:** The spool stayed for twice the expiry, and no transfer was listed for it.
- **Cause:** Its removal was neither synced nor repeated.
- **Fix:** Each start removes the spools of confirmed streams.
- **Test:** `StreamStorageTest.ConfirmedStreamHasNoSpoolAfterAPowerLoss`.
- **Cost:** None.
