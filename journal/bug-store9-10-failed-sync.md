# store9-10: After a failed sync and a restart, a power loss undid later commits

- **Found by:** An independent test of the transfer store.
- **Symptom:** 60 files that `send` had confirmed as queued were gone.
- **Cause:** Linux marks the pages of a failed writeback clean. The next process read that commit from the page cache and appended to
  it, so the log had a hole on the disk.
- **Fix:** No commit follows the log of an earlier process until a checkpoint has succeeded, which makes SQLite restart the log.
- **Cost:** A checkpoint at each start.
- **Test:** `CommitsAfterARestartDoNotFollowTheFramesOfAFailedSync` in `tests/transfer/database_repair_test.cc`.
