# A phone with an unpublished map ignored the pool's

- **Found by:** the operator-tools tester (a model)
- **How it showed:** It never learned a revocation whose map had the same epoch as its own.
- **Cause:** Devices compared only epochs.
- **Fix:** Replies carry the map's fingerprint. A device downloads a map that it does not know, and checks whenever a relay reports a new epoch.
- **Test:** `DeviceMapTest.DeviceWithUnpublishedMapLearnsMapsOfSameAndLowerEpoch` and `NewEpochFromRelayRevealsAnotherMapOfTheSameEpoch`.
- **Cost:** 10 bytes per reply from epoch 2.
