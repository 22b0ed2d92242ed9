# Phones ignored the map of a pool that was rebuilt from an outdated backup

- **Found by:** the operator tools tester (a model)
- **How it showed:** With a copy of `pool-map`, a phone never registered.
- **Cause:** Its stored map had a higher epoch, which no server was left to report.
- **Fix:** Declaring the last former server lost raises the epoch by 10,000.
- **Test:** `test_phone_uses_copied_map_of_a_pool_rebuilt_from_an_outdated_backup`.
- **Cost:** One more byte in messages that have the epoch.
