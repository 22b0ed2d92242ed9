# latefix-3: revoked sender after a restart

- **Found by:** the tester of the late fixes (a model).
- **Symptom:** After a restart, a revoked phone's half-received file was `waiting` again.
- **Cause:** Transfers were compared with the revocations only when the pool map changed.
- **Fix:** They are also compared at the start. A record that is unreadable then is not covered.
- **Test:** `CloseReasonTest.TransferFromARevokedPhoneStaysSuspendedAfterARestart`.
- **Cost:** The `revoked` event repeats at each start until the transfer is cancelled or expires.
