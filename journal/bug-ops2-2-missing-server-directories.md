# A restore left servers without a state directory

- **Found by:** the second operator-tools tester (a model)
- **How it showed:** After a copy of a current map and `pool sync`, `fleet/servers/` lacked every current server.
- **Cause:** Only a map that added a server created its directory.
- **Fix:** `pool sync` creates each missing one.
- **Test:** `test_sync_restores_a_directory_none_of_whose_servers_runs`.
- **Cost:** None.
