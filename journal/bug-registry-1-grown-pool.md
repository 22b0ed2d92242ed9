# The first server of a grown pool acted as the whole pool after it lost its data

- **Found by:** the registry tester (a model)
- **How it showed:** Registered phones "never registered", and one version was acknowledged twice.
- **Cause:** Later maps were stored only in `data/`, so the server fell back to a map in which it is a quorum.
- **Fix:** The server also keeps `newest-pool-map` beside its identity, and starts its relay on that map. A server that is alone says so in its replies, and a device with a newer map of more servers ignores them. The model then showed that such a server must also recover again under its next map.
- **Test:** `GrownPoolTest`, `test_server_keeps_its_newest_map_when_its_data_is_lost`, the random test and `WEAK_TRUST_ONLY_REPLICA`.
- **Cost:** A device that never saw the larger pool still believes a server whose whole state directory is old, until another server reaches that.
- **Why that remains:** The server and the device then have exactly the state of a pool that never grew, and hear from nobody who
  knows more. Any rule that refuses there also stops a pool of one server after its documented redeployment. A marker of the first
  start would be restored with a copy of the directory, and an expiring map would stop a fleet whose operator is absent.
- **Later:** A phone no longer reports such an answer as "never registered"; the rest is a documented limit; see [revocation-by-name.md](revocation-by-name.md).
