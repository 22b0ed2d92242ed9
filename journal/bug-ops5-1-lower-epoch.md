# A confirmed revocation in a map of a lower epoch never spread

- **Found by:** the operator tools tester (a model)
- **How it showed:** A restored directory revoked a phone on the far side of a partition. The other servers kept registering it.
- **Cause:** A server downloaded a peer's unknown map only if its epoch was at least its own.
- **Fix:** It also downloads one of a lower epoch, takes its revocations, logs `pool_map_refused` and offers it to devices.
- **Test:** `DeviceMapTest.ServersAndDevicesHonorPeersMapOfLowerEpoch`.
- **Cost:** A server that skipped a map may download it once from a peer that lags.
- **Remainder:** Until `pool sync`, only the servers that adopted that map have it on disk.
