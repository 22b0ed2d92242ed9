# `pool sync` alternated between conflicting server lists

- **Found by:** a tester (a model), as a lead
- **How it showed:** Each run signed the other side's list, and failed with the advice to run it again. From an older backup, it took two runs if the highest epoch lacked a change of servers.
- **Cause:** It took the highest epoch among the maps that its own did not succeed.
- **Fix:** It takes the list that most servers accept, and names the servers that need a new state directory. Such lists cannot be merged, because their quorums need not overlap.
- **Test:** `test_sync_keeps_the_majority_of_conflicting_server_lists`.
- **Cost:** In a conflict, the command downloads the maps again.
