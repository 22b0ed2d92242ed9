# After a restore, a registered phone could not be revoked

- **Found by:** the second operator-tools tester (a model)
- **How it showed:** A name was enrolled again without the servers, and the new phone registered. `pool sync` and `fleet revoke` then succeeded, and the lost phone still called.
- **Cause:** The new phone's record overwrote the only copy of the lost phone's certificate.
- **Fix:** A server keeps an overwritten certificate as a tombstone. `pool sync` imports it, and the reads of `fleet revoke` return it while it is valid.
- **Test:** `test_revocation_covers_a_phone_whose_record_was_overwritten`.
- **Cost:** One record per overwritten certificate.
