# core-1: descriptor limit

- **Found by:** the core tester (a model).
- **Symptom:** With 32 or more busy peers, queued files were deleted and incoming ones failed with a
  false `disk_full`.
- **Cause:** Each active transfer kept a descriptor, and `sync_directory` reported EMFILE as a full
  disk.
- **Fix:** At most 256 files keep their descriptor; others open it for each operation.
  `source_unreadable` suspends a queued file.
- **Test:** `PosixStorageTest.ManyOpenFilesNeedFewDescriptors`.
- **Cost:** One `open` for each operation above 256 files.
