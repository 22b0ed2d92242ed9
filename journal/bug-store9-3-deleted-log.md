# store9-3: Deleting the write-ahead log on a full disk lost the queue

- **Found by:** An independent test of the transfer store.
- **Symptom:** 195 of 200 queued files were gone. Deleting `transfers.db` itself lost all earlier rows on any disk.
- **Cause:** The checkpoint that saved a deleted log could fail unnoticed, and a missing database was replaced by an empty one.
- **Fix:** A file that has changed under the Endpoint is written again from memory, in the reserve if necessary.
- **Cost:** See [transfer-database-copy.md](transfer-database-copy.md).
- **Test:** `FilesThatAreDeletedFromAFullDiskAreWrittenFromMemory` in `tests/transfer/database_repair_test.cc`.
