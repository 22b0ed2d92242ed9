# `small_pool` was not logged for a pool that shrank

- **Found by:** the operator-tools tester (a model)
- **How it showed:** Not even after a restart.
- **Cause:** Only the deployed map was checked, at the start.
- **Fix:** The newest map is checked, and again when servers are removed.
- **Test:** `test_status_and_logs_of_a_pool_that_shrinks_to_two_servers`.
- **Cost:** Nothing measurable.
