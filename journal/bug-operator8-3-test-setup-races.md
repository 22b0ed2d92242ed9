# Two test setups did not wait for the servers

- **Found by:** a reviewer (a model), as a lead
- **How it showed:** By reading; no failure was observed.
- **Cause:** `diverge_servers` did not wait for the majority's stored map, and `test_pool_that_lost_all_disks_gets_the_replacements_again` not for the recovery.
- **Fix:** Both wait. Their assertions are unchanged.
