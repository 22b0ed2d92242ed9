# core5-1: "Cancelled" for files that the receiver delivered

- **Found by:** a tester of the core (a model).
- **Symptom:** After the receiver's disk failed, `cancel` succeeded, and the receiver's next start delivered some of the
  files.
- **Cause:** The receiver confirmed an abort that it had not stored, and abandoned files that already had their name.
- **Fix:** It confirms only a stored result, and keeps a record whose rename may have happened. Meanwhile the sender
  gets `peer_unreachable`.
- **Test:** `ReceiverStorageTest.FileCancelledAfterADiskFailureAtEveryOperationIsNeverDelivered`.
