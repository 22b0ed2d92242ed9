# api5-4: a receiver's confirmation that was not stored counted as durable (also core5-2)

- **Found by:** a tester of the libraries (a model).
- **Symptom:** After a write error, `sync_transfers` succeeded, and the next start repeated the event.
- **Cause:** `PartialFile::confirm` discarded the result of its save.
- **Fix:** The error is reported and the save is retried, as for a cancellation.
- **Test:** `ReceiverStorageTest.FailedConfirmationIsReportedAndRepeated`.
