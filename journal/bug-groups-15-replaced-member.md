# A member never connected to a replaced phone

- **Found by:** The groups tester (a model).
- **Symptom:** It listed the replacement as `left` with `revoked` for the rest of the call.
- **Cause:** The owner's list arrived before the pool map. The revocation closed a call that the old phone had never
  seen, and was final for the name.
- **Fix:** A call that the revoked phone had not accepted looks for a replacement. A member keeps redialing a revoked
  name while the owner lists it.
- **Test:** `GroupOutageTest.MemberReachesAReplacementWhoseAdditionPrecedesThePoolMap` and
  `CloseReasonTest.CallOverTheKeysOfARevokedPhoneReachesItsReplacement`.
- **Cost:** None measured.
