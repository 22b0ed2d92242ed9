# `pool status` said `up` where `/healthz` said `partitioned`

- **Found by:** the operator-tools tester (a model)
- **How it showed:** With two of three servers down.
- **Cause:** The command also required an unreachable server that answered the operator.
- **Fix:** Both use the server's own judgement.
- **Test:** `test_status_and_logs_of_a_pool_that_shrinks_to_two_servers`.
- **Cost:** Nothing measurable.
