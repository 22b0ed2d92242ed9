# ops4-9: a restored directory enrolled a revoked key again

- **Found by:** An independent test of the operator's tools (a model).
- **Symptom:** If a revocation reached the pool only through a server's state directory, the restored directory accepted the key for `--replace` or another name.
- **Cause:** The map and the tombstone travel separately, and only the tombstone had the key.
- **Fix:** Each revocation also signs a digest of the key, as a serial in a range that no certificate uses (`digest_serials.h`). The format, the merge and the deltas stay, and earlier releases keep the entries.
- **Rejected on paper:** Tombstones in the state directory reach the pool only if that server is a home. A 64-bit digest among the names takes 14 bytes. Digests only for
  unconfirmed revocations miss a pool that later loses its disks.
- **Cost:** 22 bytes per revocation instead of 18. A new key from `fleet keygen` is refused with a probability of 1 in 1.9 billion per revocation: computed, 2% for a roster of 40,000 such keys after 1,000 revocations.
  Earlier releases count digests towards their 100,000 serials. Revocations that they signed have no digest.
- **Test:** `test_key_that_only_the_state_directories_revoked_cannot_be_enrolled_again`.
