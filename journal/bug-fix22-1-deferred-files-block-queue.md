# fix22-1: 32 files that awaited a mount blocked every new transfer to their peer

- **Found by:** A tester of the transfer fixes (a model).
- **Symptom:** After the receiver's card was removed during a directory's transfer, a new `send` made no progress.
- **Cause:** The fix of files8-1 defers the offers of such files, and they kept all 32 slots of `PeerSender`.
- **Tried and undone:** Up to four extra slots for deferred offers let the whole queue pass them. Its files were then stored below
  the mount point (fix27-1) or refused (fix27-3), which is worse than the wait.
- **Test:** `test_new_file_runs_after_the_card_is_removed`, expected to fail.
- **In 0.4.0:** Still open, and now without the timeout; see [receive-directory.md](receive-directory.md).
