# fix20-1: a replaced file was reported as delivered

- **Found by:** The tester of the transfer fixes (a model).
- **Symptom:** After a kill during the rename and a restore of the receive directory, an older file of that name counted as the delivery.
- **Cause:** The fix of fix16-5 skipped the hash.
- **Fix:** That fix is undone.
- **Test:** `ReceiverStorageTest.FileChangedAfterAKillDuringTheSyncsOfItsRenameIsNoDelivery`.
