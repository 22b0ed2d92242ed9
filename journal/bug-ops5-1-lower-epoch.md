# A confirmed revocation in a map of a lower epoch never spread

- **Found by:** the operator tools tester (a model)
- **How it showed:** A restored directory revoked a phone on the far side of a partition. The other servers kept registering it.
- **Cause:** A server downloaded a peer's unknown map only if its epoch was at least its own.
- **Fix:** It also downloads one of a lower epoch, takes its revocations, logs `pool_map_refused` and offers it to devices. It stores that map in its database and offers it to its peers, so the revocations outlive the server that adopted it. The same holds for a conflicting `pool-map` in its state directory, which it ignored.
- **Test:** `DeviceMapTest.ServersAndDevicesHonorPeersMapOfLowerEpoch`, `ConflictingMapsTest`, `test_revocation_of_a_conflicting_map_survives_restarts_without_its_server` and `test_server_honors_conflicting_map_in_its_state_directory`.
- **Cost:** A server that skipped a map may download it once from a peer that lags. The database has a second batch format, which earlier releases skip.
