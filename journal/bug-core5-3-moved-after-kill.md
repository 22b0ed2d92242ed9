# core5-3: second copies of files that were moved while a killed receiver was down

- **Found by:** a tester of the core (a model).
- **Symptom:** They arrive again, with `receiver_data_lost`.
- **Cause:** Two or three syncs lie between the rename and its record, and a file with neither name counted as lost.
- **Failed attempt:** A flag that recorded the rename before its sync lost files in a power loss (fix10-1).
- **Fix:** The record holds the boot and the mount under which the rename succeeded. While both last and no sync has failed,
  the rename cannot have been lost, so a file with neither name was moved. The tester's case went from 5 failures in 5
  runs to 3 in 60.
- **Test:** `ReceiverStorageTest.FileMovedAfterAKillDuringTheSyncsOfItsRenameArrivesOnce`.
- **Remains:** A kill between the rename and the next write, a reboot, a new mount or mount namespace, and Linux before 6.8.
  A moved file then leaves the same record and entries as a lost partial file, and a second copy is the safe error
  (`tests/known_issues/test_files_moved_after_kill.py`).
- **In 0.4.0:** Fixed; see [receive-directory.md](receive-directory.md).
