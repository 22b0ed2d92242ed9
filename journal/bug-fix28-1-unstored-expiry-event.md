# fix28-1: a receiver reports `expired`, and later delivers the file

- **Found by:** A tester of the transfer fixes (a model).
- **Symptom:** With the trigger of fix27-2, the receiver's own application gets the failure, and then the file.
- **Cause:** By reading, `IncomingTransfer::adopt_record` defers only a cancellation's event until it is stored.
- **Fix:** Open, and not tried.
- **Test:** `tests/known_issues/test_files_unstored_expiry_event.py`, expected to fail.
- **Fixed in 0.4.0:** Every final failure of a receiver waits for its commit ([transfer-database.md](transfer-database.md)). The test is now in `tests/transfer/test_stored_events.py`.
