# An unreadable `newest-pool-map` dropped revocations

- **Found by:** the operator-tools tester (a model)
- **How it showed:** After a flipped bit, a phone answered a revoked phone.
- **Cause:** The file was the only copy, and errors were ignored.
- **Fix:** `revocations` is a second copy, and a read error of either is logged. If both are unusable, the phone has only the revocations of its other maps until it reaches a server or a neighbor.
- **Test:** `DeviceMapTest.RevocationsSurviveDamageOfStoredMap`.
- **Cost:** Nothing measurable.
