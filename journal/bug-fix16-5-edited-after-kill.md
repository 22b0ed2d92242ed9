# fix16-5: a file that was edited after a kill during the syncs of its rename arrived twice

- **Found by:** The tester of the transfer fixes (a model).
- **Symptom:** `report (1)` arrived beside the edited `report`.
- **Cause:** The restart hashed the renamed file again, and took the edit for lost bytes.
- **Fix:** While the mount id of the rename is current, the file counts as delivered without being read.
- **Test:** `ReceiverStorageTest.FileEditedAfterAKillDuringTheSyncsOfItsRenameArrivesOnce`.
- **Remains:** The open cases of core5-3 apply to edited files too.
