# ops-15: revoked sender

- **Found by:** the operations tester (a model).
- **Symptom:** A half-received file from a lost phone kept waiting, without an event, after its
  revocation.
- **Cause:** Only the attempts of a live connection were told of a revocation.
- **Fix:** A new pool map suspends each waiting transfer whose sender's cached certificate it
  revokes, with `revoked`.
- **Test:** `ReceiverStorageTest.ReportsTheRevocationOfASenderThatIsNotConnected`.
- **Cost:** None.
