# files-31: failure at close

- **Found by:** the transfers tester (a model).
- **Symptom:** A queued transfer was deleted without a report if the Endpoint closed within 3 s.
- **Cause:** The failure event waited for the abort's confirmation.
- **Fix:** The event is raised at once, and the abort is stored and sent independently.
- **Test:** `SenderStorageTest.ReportsAFailureAtOnceWhileThePeerIsOffline`.
- **Cost:** The receiver may learn of the failure only at the next connection.
