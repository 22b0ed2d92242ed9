# files-24: record retention

- **Found by:** the transfers tester (a model).
- **Symptom:** A resumed `send` made second copies after another `send` and twice the expiry.
- **Cause:** The receiver assumed that only a peer's last 32 deliveries can be unknown to it.
- **Fix:** It deletes a retired record only after the sender has said that it no longer stores the
  transfer.
- **Test:** `ReceiverStorageTest.RemembersADeliveryUntilTheSenderHasForgottenIt`.
- **Cost:** Two new control messages. The records of a sender that never returns stay until 150,000
  transfers are stored.
