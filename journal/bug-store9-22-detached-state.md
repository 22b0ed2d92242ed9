# store9-22: Commits went to a second database while the state directory was detached

- **Found by:** An independent test of the transfer store.
- **Symptom:** A file that was reported as cancelled was delivered, and a synced submission vanished.
- **Cause:** The store created an empty database below the mount point, and later returned to the first.
- **Fix:** The store remembers the mount depth and the inode of the state directory, and fails each commit while the path leads
  elsewhere.
- **Cost:** Transfers wait until the directory returns.
- **Test:** `CommitFailsWhileTheStateDirectoryIsUnmounted` and `CommitFailsWhileTheStateDirectoryIsRenamed` in
  `tests/transfer/database_repair_test.cc`.
