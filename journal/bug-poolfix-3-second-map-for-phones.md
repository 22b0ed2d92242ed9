# Phones missed a revocation that only one server had in its map

- **Found by:** the tester of the pool's fixes (a model)
- **How it showed:** With two maps of one epoch in the pool, online phones accepted the revoked phone's call.
- **Cause:** Servers honored the other map's revocations, but served only their own map.
- **Fix:** A server announces a fingerprint of both maps, and gives the other map to a device that has its own.
- **Test:** `DeviceMapTest.DeviceLearnsBothMapsOfOneEpochFromEitherServer`.
- **Cost:** Until `pool sync`, a device downloads the other map at each start.
