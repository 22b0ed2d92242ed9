# store9-21: Renaming the receive directory failed the transfers that were starting

- **Found by:** An independent test of the transfer store.
- **Symptom:** 55 to 82 of 3,000 files failed with `receiver_io_error`.
- **Cause:** The start checks the free space by the directory's path. Unlike the other steps, it was not repeated if the directory had moved.
- **Fix:** A start that finds its directory missing takes its partial file to the path, and begins again. That also covers a removed directory, which
  a check by descriptor would not.
- **A second cause:** With that fix, the test still stalled in 2 of 8 runs. The mount depth was measured along `../..` in several calls. A move to
  another level between two of them made `/` count as a mount point, so the receiver waited for a mount that never existed. The walk now opens each ancestor.
- **Cost:** Such a start hashes the stored bytes again.
- **Test:** `PosixStorageTest.ResumesAFileWhoseReceiveDirectoryMovesWhileItIsOpened`, `MovesToAnotherLevelLeaveTheMountDepth`, and `tests/known_issues/test_rename_fails_starting_files.py`.
