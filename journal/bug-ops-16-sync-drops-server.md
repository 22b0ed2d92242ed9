# `pool sync` dropped a server that the pool had

- **Found by:** the operator-tools tester (a model)
- **How it showed:** After one server returned with another revocation, the merged map lacked an added server, and the others refused it.
- **Cause:** The directory's own map was no candidate for the server list, even if servers had it.
- **Fix:** It is kept if a server has it and it continues the servers of all the other maps.
- **Test:** `test_sync_keeps_an_added_server_beside_a_server_with_another_revocation`.
- **Cost:** Nothing measurable.
