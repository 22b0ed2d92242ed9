# filesfix-9: damaged sender spool

- **Found by:** the tester of the transfer fixes (a model).
- **Symptom:** Damage in the sender's spool of an open stream reached the receiving application.
- **Cause:** The spool was compared with its hash only at the end of the stream.
- **Fix:** The sender reads through `SpoolReader` too.
- **Test:** `StreamStorageTest.SenderSendsNoDamagedBytesOfAnOpenStream`.
- **Cost:** The sender reads and hashes its spool twice.
