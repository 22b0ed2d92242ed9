# `pool finish` waited for a server whose directory a killed `pool add` had left staged

- **Found by:** a review of the code (a model)
- **How it showed:** `fleet/servers/NAME` did not exist, so the server could not be deployed.
- **Cause:** `pool finish` and `pool publish` read the map without completing an interrupted change.
- **Fix:** Both complete it first, unless the directory is read-only.
- **Test:** `test_finish_installs_a_server_directory_that_a_killed_command_left_staged`.
- **Cost:** None.
