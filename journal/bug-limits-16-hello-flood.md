# limits-16: junk hellos disabled a gateway

- **Found by:** the limits tester (a model).
- **Symptom:** 500 datagrams per second kept new clients out.
- **Cause:** The budget for key agreements was charged before any check.
- **Fix:** A hello has a tag under the beacon key. That tag and the nonce are checked first, and a known
  neighbor needs no key agreement.
- **Test:** `TunnelTableTest.ForgedAndReplayedHellosLeaveTheBudgetAlone`.
- **Cost:** Eight more bytes in a hello.
