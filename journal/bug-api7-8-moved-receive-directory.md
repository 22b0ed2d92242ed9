# api7-8: after the receive directory was renamed, some files failed at every `send`

- **Found by:** The tester of the commands and libraries (a model).
- **Symptom:** After `mv inbox old` during a transfer, delivered files kept failing with "not the directory that received the file".
- **Cause:** The directory moved between a rename and its sync, so the record stayed in the publishing phase, where a new
  directory counts as a missing mount.
- **Fix:** An unchanged mount id proves that the rename is intact, so its file system is synced and the file counts as delivered.
  If the directory moves before the rename, the record leaves that phase, and the file starts again.
- **Remains:** Mount ids need Linux 6.8. Partial files stay in the moved directory
  (`tests/known_issues/test_files_renamed_receive_directory.py`, expected to fail).
- **Test:** `PosixStorageTest.DeliversAFileWhoseReceiveDirectoryMovesAfterTheRename` and `FileWhoseReceiveDirectoryMovesBeforeTheRenameStartsAgain`.
- **In 0.4.0:** Fixed; see [receive-directory.md](receive-directory.md).
