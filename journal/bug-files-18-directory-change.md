# files-18: directory change

- **Found by:** the transfers tester (a model).
- **Symptom:** A change of the receive directory destroyed acknowledged bytes.
- **Cause:** Any rename error deleted the partial file, and the record was deleted before its
  successor existed.
- **Fix:** `FileMover` uses a target that exists, renames or copies, and never deletes after an
  error. The record is replaced by a rename.
- **Test:** `ReceiverStorageTest.PartialFileFollowsTheDirectoryThroughAPowerLossAtEveryOperation`,
  `UnreadableFormerDirectoryLosesNoBytes`.
- **Cost:** None.
