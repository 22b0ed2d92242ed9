# `pool status` claimed to tolerate a crash during a removal

- **Found by:** the registry tester (a model)
- **How it showed:** One crash then stopped every record.
- **Cause:** It counted leaving and joining servers together.
- **Fix:** It requires three servers before and after the change, none lost, all in one epoch.
- **Test:** `test_status_and_logs_of_a_pool_that_shrinks_to_two_servers`.
- **Cost:** Nothing measurable.
