# core5-3: second copies of files that were moved while a killed receiver was down

- **Found by:** a tester of the core (a model).
- **Symptom:** They arrive again, with `receiver_data_lost`.
- **Cause:** Two or three syncs lie between the rename and its record, and a file with neither name counts as lost.
- **Failed attempt:** Recording the rename before its sync lost files (fix10-1), so it was undone. A moved file looks like
  one that a power loss has destroyed, and a second copy is the safe error.
- **Test:** `tests/known_issues/test_files_moved_after_kill.py`, expected to fail.
