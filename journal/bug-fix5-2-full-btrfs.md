# fix5-2: a sender on a full Btrfs delivered none of its queued files

- **Found by:** a tester of recent fixes (a model).
- **Symptom:** Each file failed with `source_unreadable` after its last byte.
- **Cause:** Since api3-3, a delivery needs an overwrite of the record or an empty marker file, and a full Btrfs may refuse both. The spare
  file was deleted only for a new record. The virtual disk always allowed an empty file.
- **Fix:** An overwrite that does not fit deletes the spare file too.
- **Test:** `SenderStorageTest.ReservedSpaceDeliversTheQueueOfAFullCopyOnWriteDisk`.
- **Still open:** If the spare file is used up or on another file system, such files fail until there is space; a start or `send` then resumes
  them. `tests/known_issues/test_files_full_btrfs_without_spare.py` shows it. Only a deletion succeeds on such a disk. Deleting the record would
  lose a queued file in a crash, and delivering regardless would restore api3-3, a wrong answer. Not tried: a file that every queue has,
  whose absence marks all records as possibly delivered; it needs a migration of stored queues.
