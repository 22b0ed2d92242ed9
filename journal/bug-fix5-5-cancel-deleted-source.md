# fix5-5: `cancel` of a delivered file whose source was deleted said "send again"

- **Found by:** a tester of recent fixes (a model).
- **Symptom:** `cancel` printed a `source_unreadable` failure, and never said that the receiver had the file.
- **Cause:** A late cancellation compares the source. A missing one raised the failure that answers a submission, although there was none.
- **Fix:** Without a submission, only the completion is raised.
- **Test:** `SenderStorageTest.LateCancellationOfADeletedSourceOnlyCompletes`.
