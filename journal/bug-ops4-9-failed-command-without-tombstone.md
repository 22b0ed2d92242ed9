# A command that failed or did not wait delivered a revocation without its tombstone

- **Found by:** the operator tools tester (a model), as a lead
- **How it showed:** After `fleet revoke --no-publish`, a failing `fleet enroll` or `fleet revoke`, or `pool add
  --no-wait`, and a restore, the directory did not know the revoked key.
- **Cause:** A command delivers the map with its first query, but stored tombstones only at its successful end.
- **Fix:** They are stored right after that query, if a server accepts the map. If another server refuses it, the
  revocation stays unverified.
- **Test:** `test_every_command_that_delivers_a_revocation_stores_it`.
- **Cost:** While an earlier revocation is unverified, a change first waits for its tombstones, and 2 s for a silent server.
- **Remainder:** A server that starts from `fleet/servers/NAME` has the map without any query. The next command stores
  those tombstones.
- **Later:** The map has the revoked name, which then cannot be enrolled again without `--replace`; see [revocation-by-name.md](revocation-by-name.md).
