# A revocation that `pool status` or `fleet enroll` delivered got no tombstone

- **Found by:** the operator tools tester (a model)
- **How it showed:** After `fleet revoke --no-publish`, one of those commands and a restore, the revoked key was
  enrolled again.
- **Cause:** Every command gives the servers the map, but only a publication stored tombstones.
- **Fix:** Those two and the membership changes store them too. They leave a revocation that missed a phone for `pool
  publish` to report.
- **Test:** `test_every_command_that_delivers_a_revocation_stores_it`.
- **Cost:** While a revocation is unverified, those commands take the lock and query the pool again.
