# api7-7: a file that could not get its name never moved to a new receive directory

- **Found by:** The tester of the commands and libraries (a model).
- **Symptom:** After a restart with a working `--receive-dir`, every `send` still failed in the former directory.
- **Cause:** A record in the publishing phase changed its directory only if that directory was gone.
- **Fix:** If the rename has certainly not happened, the record returns to the transferring phase, and the partial file moves.
- **Test:** `ReceiverStorageTest.FileWhoseRenameFailedFollowsTheReceiveDirectory`.
