# Without servers, phones ignored a revocation from a restored directory

- **Found by:** the operator tools tester (a model)
- **How it showed:** A phone discarded a copied `pool-map` of its own epoch, or honored it and never passed it on.
- **Cause:** The state directory and beacons compared only epochs, and a phone kept only one signed map.
- **Fix:** A phone takes the revocations of both files. It keeps the second signed map, names both fingerprints in its beacons, and serves both.
- **Test:** `test_map_of_an_outdated_backup_is_honored_and_spreads_without_servers` and `DeviceMapTest.DeviceKeepsOtherMapUntilItsOwnHasTheRevocations`.
- **Cost:** 10 bytes per beacon from epoch 2, and 10 more with a second map.
- **Remainder:** A phone honors any number of conflicting maps, but passes on only two.
- **Later:** A phone now passes on every conflicting map; see [revocation-by-name.md](revocation-by-name.md).
