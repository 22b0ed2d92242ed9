# operator-24: replacement phone

- **Found by:** the operator tester (a model).
- **Symptom:** `send` reported files as sent that only a revoked phone had.
- **Cause:** A completed record repeated its completion without asking the receiver.
- **Fix:** A repeated submission offers the transfer again. The receiver answers "complete", or gets
  the bytes.
- **Test:** `SenderStorageTest.SubmissionDeliversAgainToAReplacedDevice`.
- **Cost:** Sending a delivered, unconfirmed file again needs the receiver to be online.
