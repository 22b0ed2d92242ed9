# files-28: cancel during delivery

- **Found by:** the transfers tester (a model).
- **Symptom:** `cancel` succeeded for files that were then delivered.
- **Cause:** The cancellation was answered before the final write that preceded it had run.
- **Fix:** Either end refuses with `kClosed` once the last bytes are sent or being written.
- **Test:** `ReceiverStorageTest.CancelledFileIsNeverDelivered`.
- **Cost:** A sender cannot cancel a fully sent file while its connection is held.
