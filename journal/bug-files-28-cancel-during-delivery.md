# files-28: cancel during delivery

- **Found by:** the transfers tester (a model).
- **Symptom:** `cancel` succeeded for files that were then delivered.
- **Cause:** The cancellation was answered before the final write that preceded it had run.
- **Fix:** The receiver refuses with `kClosed` once that write is queued. The sender's side is
  filesfix-4.
- **Test:** `ReceiverStorageTest.CancelledFileIsNeverDelivered`.
- **Cost:** None.
