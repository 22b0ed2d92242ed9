# files-1: queue durability

- **Found by:** the transfers tester (a model).
- **Symptom:** Files that `send` had reported as queued were gone after a kill or a SIGTERM of `up`.
- **Cause:** A submission was answered before its record existed, records were stored four at a time
  with two syncs each, and nothing could wait for them.
- **Fix:** `RecordBatcher` stores up to 256 submissions with one `syncfs`, and all remaining ones at
  close. `Endpoint::sync_transfers` waits for them.
- **Test:** `SenderStorageTest.StoresALongQueueWithFewSyncs`,
  `ShutdownStoresALongQueueWithFewSyncs`, `ShutdownKeepsASubmissionWhoseSourceIsUnreadable`;
  `SyncEndsWhenSubmissionsAndCancellationsAreDurable` covers the new call.
- **Cost:** A batch of 8 or more waits for other programs' unsynced data on the file system. Sources
  are inspected on one thread.

**The CLI.** `send` waits for `sync_transfers` before it says that files are queued, and says so if they could not be
stored. The timeout after a signal no longer covers closing the Endpoint. `test_queue_is_stored_when_send_says_so` shows it.
