# A killed `fleet init` could not be repeated

- **Found by:** a tester (a model), as a lead
- **How it showed:** The directory "already holds a fleet", which no command could use.
- **Cause:** Nothing distinguished its root secret from that of a fleet in use.
- **Fix:** `staging/.init` marks the creation. A repetition replaces an uncommitted fleet, and completes a committed one with the same servers.
- **Test:** `test_init_that_was_killed_before_its_commit_can_be_repeated`, `test_init_that_was_killed_after_its_commit_is_completed`.
- **Cost:** None measured.
