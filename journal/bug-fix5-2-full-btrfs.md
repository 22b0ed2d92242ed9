# fix5-2: a sender on a full Btrfs delivered none of its queued files

- **Found by:** a tester of recent fixes (a model).
- **Symptom:** Each file failed with `source_unreadable` after its last byte.
- **Cause:** Since api3-3, a delivery needs an overwrite of the record or an empty marker file, and a full Btrfs may refuse both. The spare
  file was deleted only for a new record. The virtual disk always allowed an empty file.
- **Fix:** An overwrite that does not fit deletes the spare file too. After that, only deletions succeed. The sender then deletes
  `transfers.mask`, which marks every queued file as possibly delivered, and `send` confirms by deleting its records one by one.
- **Test:** `tests/transfer/test_full_btrfs.py`, `SenderStorageTest.ReservedSpaceDeliversTheQueueOfAFullCopyOnWriteDisk`,
  `FullCopyOnWriteDiskWithoutSpareSpaceDeliversAndConfirms`, `CancellationAdmitsADeliveryFromADiskThatAllowsOnlyDeletions`.
- **Cost:** Two empty files in the state directory. After a restart, cancelling a file of such a queue while the receiver is offline gives
  `peer_unreachable`. If no start could ever create those files, a queued file fails, and resumes once there is space.
