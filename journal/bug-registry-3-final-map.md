# `pool remove` succeeded before any server had the final map

- **Found by:** the registry tester (a model)
- **How it showed:** On a slow link, stopping the removed servers took quorums away.
- **Cause:** The command checked only the fleet directory, after one query of 500 ms.
- **Fix:** It waits until the servers that answer, and at least one, have stored the map.
- **Test:** `test_finish_fails_while_no_server_has_the_final_map` and `test_removal_over_a_satellite_link_delivers_a_final_map_of_many_chunks`.
- **Cost:** `pool finish` now fails if no server answers.
