# A pool that lost its revoked and replacement certificates never got them again

- **Found by:** the operator tools tester (a model)
- **How it showed:** After a rebuild and a restore, `fleet revoke` missed replacements that had not registered, and exited with 0.
- **Cause:** Commands stored only the certificates of unverified revocations.
- **Fix:** `pool publish` and the removal of a lost server store all of them.
- **Test:** `test_pool_that_lost_all_disks_gets_the_replacements_again`. `test_map_is_downloaded_over_a_lossy_link` needs a pool without these certificates, so its setup delivers the map with `pool finish`.
- **Cost:** Those commands send each such certificate to its three homes.
