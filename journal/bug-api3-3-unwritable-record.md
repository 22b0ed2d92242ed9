# api3-3: "Cancelled" for a file that was delivered from a read-only disk

- **Found by:** a tester of the libraries (a model).
- **Symptom:** After a restart, `cancel` reported a delivered file as cancelled.
- **Cause:** The sender released the final digest although it could not save `may_be_delivered`. The stored record then equalled
  that of a file that was never sent, so no later run could tell them apart while the receiver was offline.
- **Fix:** The digest is released only if the flag is durable, a marker file beside the record stands in for it (a full
  copy-on-write disk), or no record exists. Otherwise the transfer fails with `source_unreadable` and the disk's error.
- **Test:** `SenderStorageTest.UnansweredCancellationAdmitsADeliveryWithoutARecordUpdate`,
  `QueuedFileOnAReadOnlyDiskIsDeliveredOnlyAfterARestart`, `test_file_cancelled_after_a_read_only_disk_is_not_delivered`.
- **Cost:** A file that was queued before the disk became read-only is delivered only once the disk is writable (see fix5-1, fix5-2). With an offline
  receiver, cancelling a record of an earlier run takes 3 s.
