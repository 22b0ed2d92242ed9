# files-14: late sender

- **Found by:** the transfers tester (a model).
- **Symptom:** A transfer that the receiver had cancelled was delivered when the sender returned
  late.
- **Cause:** The failed record was deleted after one expiry.
- **Fix:** It stays until the sender answers a record query with "not stored".
- **Test:** `ReceiverStorageTest.LateSenderLearnsOfTheCancellation`.
- **Cost:** Two new control messages.
