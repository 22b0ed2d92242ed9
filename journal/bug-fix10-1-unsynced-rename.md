# fix10-1: a file that a power loss destroyed was reported as delivered

- **Found by:** a tester of the transfer fixes (a model).
- **Symptom:** With the receive directory on ext4 without a journal, `send` succeeded for files that did not exist.
- **Cause:** The attempt at core5-3 recorded the rename before it was durable. A power loss then removed both names, which
  counted as a move by another program.
- **Fix:** That attempt is undone: only phase 3, stored after the directories are synced, says that a file was delivered.
- **Test:** `ReceiverStorageTest.FileThatLosesBothNamesInAnUnsyncedRenameArrivesAgain`.
