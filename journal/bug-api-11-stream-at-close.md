# api-11: stream at close

- **Found by:** the API tester (a model).
- **Symptom:** An orderly close discarded accepted stream bytes and `finish_stream`.
- **Cause:** They waited in memory for a storage callback, and none runs at a close.
- **Fix:** The close queues one task that appends them and saves the record.
- **Test:** `StreamStorageTest.ShutdownStoresTheAcceptedBytesAndTheEnd`.
- **Cost:** None.
