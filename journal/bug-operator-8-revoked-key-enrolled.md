# After a restore, a revoked key was enrolled again

- **Found by:** the operator-tools tester (a model)
- **How it showed:** A roster with public keys, imported on a restored and synchronized directory, certified a revoked key under a new serial.
- **Cause:** The map revokes serials. The pool had only the last certificate that had registered under each name.
- **Fix:** Publishing a revocation stores its certificates in the pool as tombstones, which are replicated like records. `pool sync` imports them.
- **Test:** `test_key_that_was_revoked_after_the_backup_is_not_enrolled_again`, `test_sync_imports_every_registered_certificate`.
- **Cost:** One record per revoked certificate on three servers. The first publication from a directory of an earlier release stores all of its revocations (`test_first_publication_stores_the_revocations_of_an_earlier_release`). If that directory is lost first, the key is recorded nowhere.
