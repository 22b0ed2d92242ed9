# core5-3: second copies of files that were moved while a killed receiver was down

- **Found by:** a tester of the core (a model).
- **Symptom:** They arrived again, with `receiver_data_lost`.
- **Cause:** Two or three syncs lay between the rename and its record, and a file with neither name counted as lost.
- **Fix:** The record notes the rename at once, without a sync.
- **Test:** `ReceiverStorageTest.FileThatIsMovedAfterAKillIsNotDeliveredAgain`.
- **Cost:** One more write for each file.
- **Remainder:** A power loss, or a kill between the rename and that write, still gives a second copy of a moved file. That state equals
  a deleted partial file, and calling it delivered could lose the file.
