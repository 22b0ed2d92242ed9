# api7-1: moving a subdirectory while files arrived in it caused failures and second copies

- **Found by:** The tester of the commands and libraries (a model).
- **Symptom:** After `mv inbox/photos archive/`, files failed with `receiver_io_error`, and sending them again made second copies.
- **Cause:** The rename and the sync after it used the directory's path. A failed sync discarded the evidence of the rename.
- **Fix:** Before the rename, a missing directory is created again. After it, the whole file system is synced instead, and the
  file counts as delivered if the receive directory and its mount are unchanged.
- **Test:** `PosixStorageTest.DeliversAFileWhoseDirectoryMovesAfterTheRename` and `RecreatesADirectoryThatMovesBeforeTheRename`.
