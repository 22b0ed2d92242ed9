# files-17: refused files

- **Found by:** the transfers tester (a model).
- **Symptom:** Refused files filled the receiver's disk with records.
- **Cause:** The record was saved before the space was reserved.
- **Fix:** The reservation, with the record's own blocks, comes first, and a refused transfer is
  forgotten.
- **Test:** `ReceiverStorageTest.RefusedFileLeavesNothingStored`.
- **Cost:** None.
