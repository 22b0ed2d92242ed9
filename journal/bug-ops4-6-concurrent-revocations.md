# Concurrent revocations reported a phone that did not exist, and omitted tombstones

- **Found by:** the operator tools tester (a model)
- **How it showed:** One of two `fleet revoke` commands exited with 1, and after a restore the revoked key could be
  enrolled again.
- **Cause:** `verify_revocations` read the files without the lock, and saw the other command's name with the old map.
- **Fix:** It reads them under the lock. A name that was revoked again since then stays unverified.
- **Test:** `test_concurrent_revocations_succeed_and_leave_tombstones`.
- **Cost:** One more wait for the lock.
