# fix25-3: the sender reported `cancelled_by_peer` for a file that was delivered later

- **Found by:** A tester of the transfer fixes (a model).
- **Symptom:** A receiver that could not store its cancellation delivered the file after a restart, and sending again made a second copy.
- **Cause:** It rejected offers with the cancellation before that was stored.
- **Fix:** Until then, it rejects them with `receiver_io_error`, after which the sender keeps its record.
- **Test:** `ReceiverStorageTest.SenderLearnsOfACancellationOnlyOnceItIsStored`.
