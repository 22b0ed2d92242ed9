# An upgrade after a rollback forgot revocations

- **Found by:** the operator tester (a model)
- **How it showed:** A phone accepted a call from a phone that was revoked under 0.1.0.
- **Cause:** `newest-pool-map` hid the newer `cache/pool-map`.
- **Fix:** The device loads both.
- **Test:** `DeviceMapTest.TakesNewerMapThatReleaseStoredAfterRollback`.
- **Cost:** Nothing measurable.
