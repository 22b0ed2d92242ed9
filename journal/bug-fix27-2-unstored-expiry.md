# fix27-2: a receiver sent an expiry that it could not store, and later delivered the file

- **Found by:** A tester of the transfer fixes (a model).
- **Symptom:** After a failed rename on an unwritable disk, `send` got `expired`. The restarted receiver delivered the file, and sending it again made a second copy.
- **Cause:** Only a cancellation had to be stored before the sender learned of it.
- **Fix:** An expiry does too. Until then the sender gets `receiver_io_error`, and keeps its record.
- **Test:** `ReceiverStorageTest.SenderLearnsOfAnExpiryOnlyOnceItIsStored`.
