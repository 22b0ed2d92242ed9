# Servers with full disks confirmed a revocation

- **Found by:** the operator tester (a model)
- **How it showed:** `fleet revoke` succeeded, and a restart undid it.
- **Cause:** The status had only the fingerprint of the map in memory.
- **Fix:** The status says whether the map is durable, and only that confirms it.
- **Test:** `test_revocation_that_no_server_stored_is_not_confirmed`.
- **Cost:** A command waits for one commit.
