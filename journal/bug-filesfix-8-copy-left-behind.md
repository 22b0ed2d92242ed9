# filesfix-8: copy left behind

- **Found by:** the tester of the transfer fixes (a model).
- **Symptom:** An interrupted copy to another file system was never deleted.
- **Cause:** The record knew only the former directory.
- **Fix:** It names the target before the move, and a cancellation or expiry deletes the bytes there
  too.
- **Test:** `ReceiverStorageTest.CancellationDeletesTheBytesOfAnInterruptedMove`.
- **Cost:** One more sync for each move.
