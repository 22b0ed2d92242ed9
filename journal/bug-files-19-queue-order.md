# files-19: queue order

- **Found by:** the transfers tester (a model).
- **Symptom:** A restart put half-sent files at the end of the queue.
- **Cause:** Records were sorted by their last save.
- **Fix:** The record's trailer holds a submission index.
- **Test:** `SenderStorageTest.RestartKeepsTheOrderOfTheQueue`.
- **Cost:** 44 bytes for each outgoing record.
