# pool publish failed on a read-only fleet directory

- **Found by:** the tester of the fleet and binding fixes (a model).
- **How it showed:** It delivered the map and exited with 1. The bug was never released.
- **Cause:** The verification of revocations took the writers' lock.
- **Fix:** It reads without the lock, and records its result only in a writable directory.
- **Test:** `test_revocation_is_published_from_a_read_only_directory`.
