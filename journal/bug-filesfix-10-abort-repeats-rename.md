# filesfix-10: abort repeats rename

- **Found by:** the tester of the transfer fixes (a model).
- **Symptom:** A sender's cancellation made the receiver deliver a file whose rename had failed.
- **Cause:** Only a local cancellation skipped the pending rename.
- **Fix:** The peer's cancellation skips it too.
- **Test:** `ReceiverStorageTest.SendersCancellationDoesNotRepeatAFailedRename`.
- **Cost:** None.
