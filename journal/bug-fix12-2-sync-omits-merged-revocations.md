# `pool sync` omitted the revocations that servers had taken from a peer

- **Found by:** the tester of the operator fixes (a model)
- **How it showed:** After that peer died, a sync and restarts, the revoked phone registered.
- **Cause:** The command downloaded only each server's own map.
- **Fix:** It also downloads their other maps, and takes only their revocations.
- **Test:** `test_sync_takes_a_conflicting_revocation_whose_server_is_gone`.
- **Cost:** One more query, which waits 3 s for a silent server.
