# fix10-3: a sender's `cancel` made the receiver's unrelated commands fail

- **Found by:** a tester of the transfer and call fixes (a model).
- **Symptom:** After a kill and a move of the receive directory, `cancel` and `send --timeout` reported a storage error.
- **Cause:** Since core5-1, an abort that waits for that directory counted as a failed save of the receiver's own.
- **Fix:** It is still retried, but a sync reports it only if the receiver has cancelled that file too.
- **Test:** `ReceiverStorageTest.UndecidedCancellationByTheSenderFailsNoSync`.
