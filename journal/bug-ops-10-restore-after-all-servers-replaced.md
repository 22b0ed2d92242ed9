# A backup from before all servers were replaced could not be restored

- **Found by:** the operator-tools tester (a model)
- **How it showed:** `pool sync` said that no server answered.
- **Cause:** It asked only the servers of the backup's map, by their ids.
- **Fix:** If none answers, it asks whichever servers have those addresses. `--server HOST:PORT` names another. Nothing in the backup leads to a server at a new address, so no command can find one by itself.
- **Test:** `test_sync_restores_a_directory_none_of_whose_servers_runs`.
- **Cost:** A `pool sync` that reaches no server fails after 6 s instead of 3 s.
