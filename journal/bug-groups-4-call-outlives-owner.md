# A group call outlived its owner

- **Found by:** The groups tester (a model).
- **Symptom:** After 40 s out of reach, the close, restart or revocation of the owner never ended the call.
- **Cause:** Members learned of all three only through their call with the owner, which had expired.
- **Fix:** A member without that call sends the owner a query, which is declined if the group has ended. Each new pool
  map is checked for the owner's serial. A revoked owner closes its own call.
- **Test:** `GroupOutageTest.CallEndsWhenTheOwner*` and `CallContinuesWhenTheOwnerReturnsBeyondTheHold`.
- **Cost:** Each member makes handshake attempts for 10 s of every 18 s while the owner is unreachable. The call list
  has a new kind of call.
