# files-29: reservations

- **Found by:** the transfers tester (a model).
- **Symptom:** A stream took the space that a file had reserved.
- **Cause:** Reservations were grouped by directory.
- **Fix:** They are grouped by device.
- **Test:** `ReceiverStorageTest.StreamLeavesTheSpaceThatAFileHasReserved`.
- **Cost:** None.
