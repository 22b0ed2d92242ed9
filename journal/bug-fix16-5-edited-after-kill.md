# fix16-5: a file that was edited after a kill during the syncs of its rename arrived twice

- **Found by:** The tester of the transfer fixes (a model).
- **Symptom:** `report (1)` arrived beside the edited `report`.
- **Cause:** The restart hashed the renamed file again, and took the edit for lost bytes.
- **Tried:** Counting the file as delivered while the rename's mount id is current caused fix20-1, and was undone.
- **Test:** The expected failure in `ReceiverStorageTest.FileChangedAfterAKillDuringTheSyncsOfItsRenameIsNoDelivery`.
- **In 0.4.0:** Fixed; see [receive-directory.md](receive-directory.md).
