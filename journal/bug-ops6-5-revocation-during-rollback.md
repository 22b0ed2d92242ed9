# A replacement that was made during a rollback was never stored in the pool

- **Found by:** the operator tools tester (a model)
- **How it showed:** After a second upgrade and a restore, `fleet revoke` missed that phone and exited with 0.
- **Cause:** Earlier revocations counted as unverified only if `unverified-revocations` was missing.
- **Fix:** `revocation-count` records how many revocations that file covers. With any other number, all are unverified.
- **Test:** `test_publication_stores_a_revocation_of_an_earlier_release`.
- **Cost:** One more file in the fleet directory. Without it, the next command verifies every revocation once.
